# rec10: a cancelled query had plan versions that were not in the log

**Found by** an independent test of clients under load and faults.

**How it showed.** Under `pivot_chaos`, 4 of 790 queries that timed out.

**Cause.** A session ends its query with the scheduler's totals of the moment. That end can overtake the save of the last pivots, and then fences it. No work runs under those versions.

**Fix.** Only the save that logs a pivot raises the version. An end never does, whatever caused it. The console shows the recorded version too.

**Cost.** None.

**Tests.** `rec10_…` in `crates/catalog/src/history/tests.rs`.
