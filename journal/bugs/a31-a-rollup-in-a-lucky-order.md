# a31: TPC-DS 67 took twice as long as with a plan that does not adapt

**How it showed.** [The benchmarks](../earlier-benchmarks.md#regret) had a regret of 2.13, under any statistics. So the fifth promise
[was kept](a19-misses-of-the-fifth-promise.md), but adapting made this query slower.

**Found by** the benchmarks. A review found that a19's test had dropped this comparison.

**Cause.** At scale 3 the first plan takes 1.7 million sales for 38,000, builds on them, and probes with the items. So each task gets few items, and
its `ROLLUP` shrinks: 1.6 million partial groups, of 257 MiB. The corrected plan streams the sales, which is right for the joins. But then each task
sees most items, and the same rows make 4.5 million partial groups, of 703 MiB.

**Options.** To hold the pivot back would keep a broadcast of 102 MiB that grows with the data. To shuffle the finest groups and roll them up
afterwards would again give each task most items. Neither was built.

**Fix.** The rows are shuffled by the keys of one of the sets first, if that is expected to spare a partial group for every three rows
(`launch/grouping_sets.rs`). A hot key does no harm, since a partial aggregate may be cut anywhere.

| At scale 3, two runs each on a busy machine | Before: processor seconds, MB moved | After | Without adapting |
|---|---|---|---|
| TPC-DS 67 | 4.86, 4.76; 766 | 4.16, 3.84; 593 | 4.12, 3.30; 750 |
| TPC-DS 22 | 4.43, 4.35; 864 | 3.10, 2.94; 606 | 2.59, 2.46; 281 |

The program of the last two columns had other changes too, and an unoptimised coordinator. TPC-DS 14, 18 and 27 shuffle what they did.

**Test.** `test_a31_…` in `tests/bugs/test_admitted.py`, with `-m long`, and `tests/test_grouping_sets.py`.

**A wrong guess.** Under `too_small`, ten categories were taken for 36,000, and the shuffle made the query slower still. So the catalog must have counted
enough values. **Left (open):** under `mix_1` and `mix_2` it has lost those counts, and the query runs as it did before.
