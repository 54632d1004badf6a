# cli36: after a change to autocommit and a reconnection, ADBC's confirmed writes were lost

**Found by** the work on the rest of cli29, as its mirror image.

**How it showed.** `set_autocommit(True)`, a broken connection and an insert all succeeded. With the real driver, 3 of 600 rows were missing.

**Cause.** The driver had missed the pass of `EndTransaction`. Its old one brought the empty block to the new session, where every prepared statement joined it, and nobody committed it.

**Fix.** That end [is recorded](../prepared-statements-and-transactions.md) if the driver can have the handle of a write, which then gets 25P02 as in cli34.
A statement that is prepared without a transaction ends an inherited block. All 600 rows were there.

**Cost.** One more synced write for such a `commit()` without changes.

**Test.** `test_cli36_…` in `tests/bugs/test_flight_transactions.py`. **Second try.** None yet.
