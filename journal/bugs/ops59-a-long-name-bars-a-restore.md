# ops59: a very long name bars the move to PostgreSQL (open)

**Found by** an independent test of the operator's tools.

**How it shows.** SQLite accepts a table whose name has 6,000 bytes. Its backup cannot be restored into PostgreSQL.

**Cause.** Names have no bound, and an entry of PostgreSQL's indexes may have 2,704 bytes.

**Fix.** None was tried, for lack of time. New names of tables, views and users need a bound.

**Test.** `test_ops59_…` in `tests/bugs/test_open_statements.py` is expected to fail.
