# q28: the shared column of `USING` failed under some operators

**How it showed.** `k || 'x'` was 42702.

**Cause.** The bare name stayed ambiguous until after the operators were planned.

**Fix.** It is one column from the start in [the binder](../binder.md).

**Test.** `test_q28_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** The shared column held under `||`, `-`, casts and `LIKE`, and in subqueries. Grouping by a side can be
refused (q58).
