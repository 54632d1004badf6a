# q55: a `char(n)` is not padded beside another width (open)

**How it showed.** `coalesce(c, 'none')` of a `char(4)` shows `a` without its three spaces.

**Cause.** The width belongs to a column, and not to each value.

**Fix.** None. This is what q37 left.

**Test.** `test_q55_…` in `tests/bugs/test_sql.py`, expected to fail.
