# a23: a total that collects its rows, beside a million small groups (open)

**Showed.** On one worker of 192 MiB, `GROUP BY ROLLUP (k, s)` over 1.2 million rows. `mode()` ends in 53200, though the total's values take
about 10 MB. `array_agg` and `percentile_disc` of text had not ended after 300 s on a busy machine. Without the `ROLLUP` all three pass.

**Cause.** Each of these makes one list of the total's values. That has 10 to 48 MB, and the largest row there has 4.8 MiB. It is the
limit that [c27](c27-one-group-must-fit.md) left and `docs/memory.md` declares. The crawl was DataFusion's spill of batches of one row.

**Test.** `test_a23_…` in `tests/bugs/test_pivots.py`, with `-m long`, expected to fail.

**Tried.** [c36](c36-large-values-among-small.md) ended the crawl: `array_agg` now gets its 53200 after 15 s. `mode` and `percentile_disc` could read
sorted values as `median` does, if they were aggregates of their own. That was not tried.
