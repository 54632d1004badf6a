# r3: one lost worker ended a LIMIT above a volatile filter

**Showed.** `… WHERE random() < 0.01 LIMIT 1000000` ended in 40001 after one kill, though nothing had read
what was lost.

**Cause.** Any recomputed slice under a limit that came back shorter made the query start over, in case its
exchange had been sealed early.

**Fix.** The planner now hears of recomputations. It follows the new sizes, and objects only if it has sealed
early and would be short, or has passed over an empty output that now has rows. Where counts can vary, it
seals early only once there are enough rows without any one holder, or four times enough. A recomputed slice
that reaches its limit seals the exchange, so that no verdict is given from its incomplete marks.

That left three ways to fall short. A stage that also wrote marks had to seal at once, so now such a stage has no limit
of its own if its count can vary. Four times one row is little, so the margin is now four times and 64 rows more. And a
lone slice counted as steady though its input had no copy. The planner now knows of each output whether its count can vary.

**Tests.** `test_r3_…` in `tests/bugs/test_core.py`, and `r3_r8_and_r9_…` in `crates/simulator/src/tests.rs`.

**Cost.** A `LIMIT` above something volatile may read four times the rows that it needs, and 64 more. Above an outer
join with marks, its slices run to their end.

**Second try.** `LIMIT` above a volatile filter, also above an outer join and behind streamed rows: some twenty
runs of each on 2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client
that read at once. No wrong answer and no error.
