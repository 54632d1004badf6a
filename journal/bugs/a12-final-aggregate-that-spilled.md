# a12: a final aggregate that had spilled failed on the smallest worker

**Showed.** `var_pop` over 1.2 million groups failed with 53200 on 192 MiB.

**Cause.** Reading spilled runs back takes a batch of each. Batches were made smaller after the allocator's
refusal, but not after the pool's.

**Fix.** An attempt that is refused though it is alone tries again with a sixteenth of the rows in a batch,
down to 32, before its query fails.

**Tests.** `test_a12_a_final_aggregate_spills_on_the_smallest_worker`.

**Cost.** A query that cannot fit is tried up to twice more.

**Second try.** Twelve other aggregates over the same groups on 192 MiB all passed. Under `ROLLUP`, whose total is one group of
1.2 million rows, eight passed. `mode` and two `count(DISTINCT …)` ended in 53200, and `array_agg` and `percentile_disc` of text
passed 300 s. What is left of that is [a23](a23-a-giant-total-beside-small-groups.md).

**Second try.** Some fifty aggregates over 250,000 groups held. Two `count(DISTINCT …)` under `ROLLUP` failed (c27), and so did a few large keys (c36).
A `ROLLUP` of `array_agg` whose total cannot fit ran for minutes, since its large states leave one row in a batch. With c36 it ends in 53200 after 15 s.
