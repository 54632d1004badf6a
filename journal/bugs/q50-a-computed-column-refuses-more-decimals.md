# q50: a column that `CREATE TABLE AS` computed refuses more decimals (open)

**How it showed.** After `AS SELECT 0.0`, inserting 0.75 is 22003. PostgreSQL stores it.

**Cause.** A column has one scale for all its values.

**Fix.** None. This is what q4 left, which tells what was considered.

**Test.** `test_q50_…` in `tests/bugs/test_sql.py`, expected to fail.
