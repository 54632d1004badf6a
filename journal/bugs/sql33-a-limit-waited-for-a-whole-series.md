# sql33: a `LIMIT` waited for the whole of a series in a select list

**Found by** a statement that a tester had written for the fix of [a33](a33-a-subquery-beside-a-recursion.md). That fix did not make it, and a series in `FROM` does end early.

**How it showed.** `SELECT generate_series(1, 100000000000) LIMIT 3` ran until it was cancelled.

**Cause.** A limit takes a series' first items by a sort, since workers cut it into slices, and the planner ends that sort early. A query without `FROM` runs on the coordinator, whose sort read everything.

**Fix.** There a series is one stream, so that sort becomes a limit. It does so after the errors are deferred, so that later items still raise none.

**What failed.** `WHERE g = 5 LIMIT 1` still never ended, and nor did an endless recursion of no table under such a condition. DataFusion's filter holds rows back until they fill a batch. On the coordinator it now passes them on at once.

**Cost.** The steps after such a filter get smaller batches. It was not timed.

Joins hold rows back too, which is [run23](run23-a-joined-recursion-of-no-table.md).

**Tests.** `test_sql33_…` in `tests/test_early_limits.py`.
