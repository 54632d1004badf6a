# o5: `median` cut decimals

**Showed.** The median of the `numeric`s 1 and 2 was 1, and that of both infinities a NaN below zero.

**Cause.** It was DataFusion's, which halves at the column's scale.

**Fix.** It is our `percentile_cont(0.5)` under another name.

**Tests.** `test_o5_a_median_is_the_fiftieth_percentile`.

**Cost.** Its type is now always `double precision`, as that of `percentile_cont` is.

**Second try.** It equalled `percentile_cont(0.5)` for seven types under `ROLLUP`.

**Second try.** The median of plain `numeric`s, in groups, windows and with `DISTINCT`, equalled that of the same values as `numeric(30, 10)`.
