# a23: a total that collects its rows, beside a million small groups (open)

**Showed.** On one worker of 192 MiB, `GROUP BY ROLLUP (k, s)` over 1.2 million rows. `mode()` ends in 53200, though the total's values take
about 10 MB. `array_agg` and `percentile_disc` of text had not ended after 300 s on a busy machine. Without the `ROLLUP` all three pass.

**Cause.** Not isolated. The final aggregate is refused 9 to 13 MiB. The slow `array_agg` spends its time in many small writes.

**Test.** `test_a23_…` in `tests/bugs/test_pivots.py`, with `-m long`, expected to fail.

**Tried.** No fix.
