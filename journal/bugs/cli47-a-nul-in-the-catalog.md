# cli47: a NUL in one definition fails reads of the catalog on the PostgreSQL port

**Found by** an independent test, in the second try at [cli37](cli37-a-nul-from-parquet.md), whose fix made it.

**How it shows.** After an external table with a NUL in a column's name, or a default with one sent over Flight SQL, `SELECT * FROM information_schema.columns` is 22021. A constant does the same to `system.query_steps`.

**Cause.** The port refuses any text with a NUL, and these two ways in are not checked.

**Open.** Not tried, for lack of time. cli37's fix stays, since a text that is cut in silence is worse than an error. The fix to try is to show U+FFFD in the system tables, as `system.queries` does.

**Test.** `test_cli47_…` in `tests/bugs/test_kept_values.py`, which is expected to fail.
