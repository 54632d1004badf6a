# cli47: a NUL in one definition failed reads of the catalog on the PostgreSQL port

**Found by** an independent test, in the second try at [cli37](cli37-a-nul-from-parquet.md), whose fix made it.

**How it showed.** After an external table with a NUL in a column's name, or a default with one sent over Flight SQL, `SELECT * FROM information_schema.columns` is 22021. A constant does the same to `system.query_steps`.

**Cause.** The port refuses any text with a NUL, and these two ways in are not checked.

**Fix.** The system tables and `pg_catalog` show U+FFFD for a NUL, as `system.queries` did. To refuse it on the way in would not have mended definitions that are stored already.

**Cost.** Their texts are searched once more.

**Tests.** `test_cli47_…` in `tests/bugs/test_kept_values.py`. Nobody but its fixer has tried to break it.
