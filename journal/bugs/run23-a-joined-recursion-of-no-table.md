# run23: without a table, a `LIMIT` did not end a recursion that is joined (open if its step has a condition)

**Found by** an independent test of the fixes of recursions, and by the fixer of [sql33](sql33-a-limit-waited-for-a-whole-series.md).

**How it showed.** `WITH RECURSIVE r … SELECT n FROM r, (VALUES (1), (2)) v LIMIT 4` ran until it was cancelled. With any table in it, it ended at once.

**Cause.** A query of no table runs on the coordinator. DataFusion's joins collect one side whole, and hold results back until they fill a batch.

**Fix.** Such a query goes to the workers, whose planner suspends a recursion, if it has an endless recursion, a join or a subquery, and a limit without `ORDER BY`.
At first any recursion counted, which made [run24](run24-finite-recursions-went-to-workers.md).

**Not chosen.** Batches of one row on the coordinator. Its joins take that size from the query's settings, so all steps would work row by row, and a recursion on the collected side would still not end.

**Cost.** Such a query needs a worker, and cannot call the functions that only `pg_catalog`'s queries have.

**Open.** A recursion counts as endless only if its step reads itself alone, without `WHERE`. Any other endless one still does not end past a join, unless the query reads a stored table.
Whether a condition ends it cannot be known beforehand, and to guess by a time limit would bring back run24 for a long finite one.

**Test.** `test_run23_…` in `tests/test_early_limits.py`, of which one is expected to fail.
