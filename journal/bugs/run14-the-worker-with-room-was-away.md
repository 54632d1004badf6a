# run14: a query failed while the only worker with enough memory or disk was paused

**Found by** an independent test of the core, in the second try at [run4](run4-workers-of-two-sizes.md) and [n21](n21-one-full-disk-failed-a-query.md).

**Showed.** On workers of two sizes, with the larger paused for 3 s, a query got 53200 or 53100 after a second.

**Cause.** Only the workers that took work at that instant were asked whether any had more room.

**Fix.** A worker that is silent or draining, or has left within a minute, counts too. The task is tried again every 2 s until that worker is back or given up, and for a minute at most.

**Cost.** For a minute after a worker was lost, a query that fits no disk takes that long to fail.

**Test.** `run14_…` in the simulator's stories.

**Second try,** by an independent test. The fix held, but was tried only lightly.
