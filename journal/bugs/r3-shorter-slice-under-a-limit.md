# r3: one lost worker ended a LIMIT above a volatile filter

**Showed.** `… WHERE random() < 0.01 LIMIT 1000000` ended in 40001 after one kill, though nothing had read
what was lost.

**Cause.** Any recomputed slice under a limit that came back shorter made the query start over, in case its
exchange had been sealed early.

**Fix.** The planner now hears of recomputations. It follows the new sizes, and objects only if it has sealed
early and would be short, or has passed over an empty output that now has rows. Where counts can vary, it
seals early only once there are enough rows without any one holder, or four times enough. A recomputed slice
that reaches its limit seals the exchange, so that no verdict is given from its incomplete marks.

**Test.** `test_r3_…` in `tests/bugs/test_core.py`.

**Cost.** A `LIMIT` above something volatile may read up to four times the rows that it needs.

**Left.** If the same stage writes marks, the exchange is sealed as soon as it has enough. A slice that is
then lost and comes back short still starts the query over.

**Second try.** `LIMIT` above a volatile filter, also above an outer join and behind streamed rows: some twenty
runs of each on 2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client
that read at once. No wrong answer and no error.
