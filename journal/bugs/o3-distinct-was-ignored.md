# o3: some aggregates ignored `DISTINCT`

**Showed.** `bit_xor` and `regr_count` counted repeats, or failed with 22000, when they stood beside `avg` or
under `ROLLUP`. `array_agg` kept both zeros. Also found as a7 and a13.

**Cause.** Those calls reached DataFusion's accumulators, which ignore the word or compare bits.

**Fix.** `bit_xor` and `regr_count` are now ours, behind the one `Distinct` that all of ours share. That takes
several arguments now, so `corr(DISTINCT …)` and its kin are answered too. A distinct `array_agg` of anything
with floats drops equal neighbours once it is sorted.

**Tests.** `test_o3_distinct_is_obeyed_by_every_aggregate`, `test_o3_distinct_is_answered_and_not_refused`,
and those of a7 and a13.

**Second try.** Some twenty distinct calls against PostgreSQL, alone, under `ROLLUP` and over no rows. None
was wrong. `sum(DISTINCT)` of intervals is refused.
