# q54: a constant of over 38 digits is a double through a column (open)

**How it showed.** `x + 1 - x` over `(SELECT 1e40 AS x)` is 0. PostgreSQL gives 1.

**Cause.** No exact type here holds it, and only arithmetic on the constant itself is refused.

**Fix.** None. This is what q33 left.

**Test.** `test_q54_…` in `tests/bugs/test_sql.py`, expected to fail.
