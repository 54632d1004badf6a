# k17: a portal read the tables as of its first `Execute`

**Showed.** asyncpg's cursor had rows that were inserted after it was opened.

**Cause.** `Bind` only kept the parameters.

**Fix.** `Bind` starts a query that reads tables, as `Describe` of a portal already did.

**Test.** `test_k17_…`. **Cost.** Such a portal counts as a running query from its `Bind`, like a cursor.

**Second try.** Portals of a view, `WITH`, a subquery, `VALUES` and `EXECUTE` did not see later rows of their own
session or another. One outlived `ROLLBACK TO` (k52). One that read only `pg_catalog` still began at its first
`Execute`. It now begins at `Bind` if it has a name, as every cursor of a driver has (`test_k17_…` in `tests/bugs/test_drivers.py`).
A statement that calls `set_config` or sends a signal waits for `Execute`, for k15's sake.
