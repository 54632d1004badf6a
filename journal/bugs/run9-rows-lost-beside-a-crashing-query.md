# run9: in the simulator, a query fails with 40001 while a query crashes workers (open)

**Found by** the simulator, in one of 73,000 new seeds. It has not been seen on a real cluster.

**Shows.** With poison, seed 72326145 ends in "rows that cannot be computed again were lost". It does so before the fix of n14 too.

**Cause.** Not looked into, and no fix was tried.

**Test.** `run9_…` in the simulator's `tests.rs` is expected to fail.
