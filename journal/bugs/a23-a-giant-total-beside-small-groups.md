# a23: a total that collects its rows, beside a million small groups (open for `array_agg`)

**Showed.** On one worker of 192 MiB, `GROUP BY ROLLUP (k, s)` over 1.2 million rows. `mode()` ended in 53200, though the total's values take
about 10 MB. `array_agg` and `percentile_disc` of text had not ended after 300 s on a busy machine. Without the `ROLLUP` all three passed.

**Cause.** Each of these made one list of the total's values. That has 10 to 48 MB, and the largest row there has 4.8 MiB. It is the
limit that [c27](c27-one-group-must-fit.md) left. The crawl was DataFusion's spill of batches of one row, which
[c36](c36-large-values-among-small.md) ended.

**Fix.** `mode` and `percentile_disc` are still typed as functions of the sorted list. But where only the pick is read, the optimizer
has the aggregate make it (`dialect/src/picking.rs`). That call spills as `median` does: its values are sorted on disk, and read in order.

**Tests.** `test_a23_…` in `tests/bugs/test_budgets.py`, against PostgreSQL, and in `test_pivots.py`, with `-m long`.

**Cost.** None is known. All picks from one list share one call.

**Left.** The result of `array_agg` is itself one value of 48 MB, which is all that such a worker can reserve. Only a format that
holds one value in parts could carry it, in every operator, and that was not tried. Its case of the long test is expected to fail.
A fraction that differs by group, and a volatile value, still need the list.

**Second try.** About 280 statements over 23 kinds of value, with FILTER, DESC, ROLLUP, HAVING, windows and correlation, and 12 over 500,000
rows on 192 MiB, all agreed with PostgreSQL.
