# run11: a worker that was stalled nearly all the time held a whole query to its pace

**Found by** an independent test of the core, in the second try at [n14](n14-stalls-destroyed-work.md), whose fix brought it.

**Showed.** One worker of five woke for 10 ms each second. A join of under 10 s took 39 s, or had not ended after 60. If the worker never woke, it took 5 to 7 s.

**Cause.** Each stall was judged by itself. One heartbeat dismissed the attempts that were recomputing the worker's outputs, and lengthened the grace until no stall started any.

**Fix.** `scheduler/src/stalls.rs` adds up a worker's gaps between heartbeats, while it never runs for as long as it last stood still. After three stalls, and once they have cost
2 s and as much as recomputing would, the query calls it slow. A heartbeat does not end that verdict, which expires as for any slow holder. Gaps too short to be a silence count too.

**Cost.** A worker that recovers after three such stalls loses its repeatable outputs, and is that query's last resort for 30 s.

**Left.** As with slow holders, a query does without one worker in sixteen, or one.

**Tests.** `run11_…` in the stories and in `stalls.rs`. `simulate_thrashing` checks the answers beside such a worker.

**Second try,** by an independent test. The fix held under faults.
