# k29: `MOVE` and `FETCH` did not see portals

**How it showed.** asyncpg's `cursor.forward` failed with 34000.

**Cause.** Portals belong to the connection, and cursors to the session.

**Fix.** The connection lends the session the portal that a statement names.

**Test.** `test_k29_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** asyncpg's `forward`, also past the end and after an insert of its own transaction, agreed with PostgreSQL.
