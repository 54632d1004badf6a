# run22: without a table, 20,000 items of one row took over 1 GiB

**Found by** an independent test of the fix of [c47](c47-other-long-series.md). It was so before that fix.

**How it showed.** `SELECT count(*) FROM (SELECT 1 a) o LEFT JOIN LATERAL generate_series(a, 20000) g ON true` failed with 53200, and so did `unnest` of such an array. Over a stored table both were answered.

**Cause.** Only lowering drops the columns that nothing reads, and a query of no table is not lowered. Its `unnest` repeated the whole list for each item.

**Fix.** On the coordinator, a list that nothing reads becomes NULL (`dialect/src/unread.rs`). Every column keeps its place, so no other pass is affected.

**Cost.** One more walk over such a plan, if it has an `unnest`. A list that is read beside its items is still repeated, as on workers. So is one whose `unnest` another join follows, since it is then a key.

**Test.** `test_run22_…` in `tests/bugs/test_long_series.py`.
