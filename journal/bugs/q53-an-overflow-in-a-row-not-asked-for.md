# q53: a row that no outer row asks for can overflow (open)

**How it showed.** `(SELECT u.id * 1000000000 FROM u WHERE u.id = t.id)` is 22003 though only ids 1 and 2 are asked for.

**Cause.** The subquery's items are computed for all its rows, before its join.

**Fix.** None. This is what q30 left, since guarding all arithmetic would give most subqueries one more join.

**Test.** `test_q53_…` in `tests/bugs/test_sql.py`, expected to fail.
