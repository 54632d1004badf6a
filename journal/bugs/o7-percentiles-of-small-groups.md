# o7: `percentile_cont` ran out of memory on small groups

**Showed.** 100,000 groups of two values failed with 53200 on a small worker.

**Cause.** Each group's state was built with a builder of 8 KiB, and all were built at once.

**Fix.** Percentiles use the same table of groups as our sums, and give all states out as one list of the true
size.

**Tests.** `test_o7_many_small_groups_can_have_a_percentile`.

**Second try.** Percentiles of intervals, texts and several fractions, `mode`, `median(DISTINCT …)` and the approximate
ones passed on 150,000 groups on 192 MiB.
