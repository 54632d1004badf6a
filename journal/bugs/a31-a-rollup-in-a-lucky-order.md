# a31: TPC-DS 67 takes twice as long as with a plan that does not adapt (open)

**How it showed.** [The benchmarks](../earlier-benchmarks.md#regret) have a regret of 2.13, under any statistics. So the fifth promise
[is kept](a19-misses-of-the-fifth-promise.md), but adapting makes this query slower.

**Found by** the benchmarks. A review found that a19's test had dropped this comparison.

**Cause.** At scale 3 the first plan takes 1.7 million sales for 38,000, builds on them, and probes with the items. So each task gets few items, and
its `ROLLUP` shrinks: 1.6 million partial groups, of 257 MiB. The corrected plan streams the sales, which is right for the joins. But then each task
sees most items, and the same rows make 4.5 million partial groups, of 703 MiB. That is 6.8 s of processor time against 3.2.

**Tried.** The two plans were compared, as above. No count or estimate behind the pivot is wrong, and to hold it back would keep a broadcast
of 102 MiB that grows with the data. No code was changed. The cure is to shuffle the finest groups once and roll them up afterwards, or a cost
model that knows the order of rows. Either is new work on speed.

**Test.** `test_a31_…` in `tests/bugs/test_admitted.py`, with `-m long`. It is expected to fail.
