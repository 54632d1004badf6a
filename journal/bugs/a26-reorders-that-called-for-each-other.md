# a26: a join could be reordered again and again with no count between

**How it showed.** In seeds 6045569, 6068879 and 6072955 of the simulator, one join had more than 27 pivots. The judge had come to leave out those
that work had paid for.

**Found by** its fixer, on [giving the judge its old bound back](../suspicions/recovery.md#the-simulators-judges-read-again).

**Cause.** A reorder changes the estimates of the joins that it moves. `drift` took that for news, and began a second review in the same event,
which could undo the first. And `pivot_chaos` turned each new order's broadcast into a shuffle for nothing, which made another order cheaper.

**Fix.** Only a count begins a second review within one event. Chaos leaves a join alone once work has paid for one of its changes.

**Test.** `a26_…` in `crates/simulator/src/tests.rs`. **Cost.** None is known.

**Second try.** In [the runs against a28](a28-starting-over-renewed-the-allowance.md) no join came near 27 pivots.
