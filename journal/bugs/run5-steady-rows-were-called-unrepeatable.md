# run5: queries that cannot vary failed with 40001 when a worker restarted

**Found by** an independent test of the core.

**Showed.** A streaming join lost its only worker, and failed if a subquery had `mode`, `percentile_disc`, `string_agg(DISTINCT …)` or `INTERSECT ALL`.

**Cause.** Whether a call can vary was decided by its function's name alone. The first three collect a list in any order, and the last numbers rows that tie.

**Fix.** These are repeatable now:

| Call | Why |
|---|---|
| `mode`, `percentile_disc` | They pick from sorted values. |
| An `array_agg` that the projection above it reads only sorted: `DISTINCT`, or any `ORDER BY`, also in `string_agg` | The values break the keys' ties. |
| A window whose keys are all of its input's columns, as in `INTERSECT ALL` and `EXCEPT ALL` | Its ties cannot be told apart. |

None is if equal values can be spelled differently, as 1.0 and 1.00 can: the first to arrive would win. Nor is a list that is stored before it is sorted,
since a hot bucket is divided by the hash of whole rows.

**Left.** A `LIMIT` above a sort still counts as unrepeatable when its keys are unique. The planner knows neither types nor unique keys.

**Cost.** None. Such rows are no longer copied to a second worker.

**Test.** `run5_…` in `sql/src/lower/tests.rs`, which also lists what must stay unrepeatable.

**Fix, of the limits.** A sort under a limit is repeatable if its keys are all the columns that reach it, or if lowering finds that they have no ties (`lower/repeatable.rs`).
That is so if they include an enforced key without NULLs or all keys of a `GROUP BY`, also through joins that add no copies of a row. Ids that merely happen to differ cannot be known to.
Breaking every tie by the other columns would cover those too. It was not built, since each top-N would then compare whole rows.
A query's sort has one more field. The tests are `run5_…` in the planner and in lowering.

**Second try,** by an independent test. The fix held under faults.

**Second try,** by an independent test of this fix. It held under 27 faults.
