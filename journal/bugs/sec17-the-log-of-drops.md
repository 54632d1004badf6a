# sec17: the log of drops is not what was committed (open)

**Found by** an independent test of n13's fix.

**How it shows.** A drop that is rolled back is logged as done, and `CREATE OR REPLACE TABLE` is not logged.

**Cause.** By reading, the line is written by the statement, and not by its commit.

**Fix.** None has landed yet.

**Test.** `test_sec17_…` in `tests/bugs/test_open_statements.py` is expected to fail.
