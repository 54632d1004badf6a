# a3: marks took 0 and -0 for the same row

**Showed.** `EXISTS (… AND atan2(h.y, …) > 0)` passed 100 rows for 50.

**Cause.** The join that reads the marks compared them with SQL's equality. The condition could tell 0 from
-0, and that join could not.

**Fix.** A key can be compared by its bits, and those of the marks are whenever the join has a residual.
Without one, only keys are marked, for which SQL's equality is the right one.

**Test.** `test_a3_…` in `tests/bugs/test_pivots.py`.

**Cost.** `JoinKey` has one more field, which changes the protocol between nodes.

**Second try.** An anti join and a full join that tell -0 from 0 by its text and by `atan2`: some twenty runs of
each on 2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read
at once. No wrong answer and no error.

**Second try.** Semi, anti, mark, left and full joins whose condition tells equal values apart by their text: `real`, `numeric`
scales, intervals, `jsonb`, arrays and rows, also as keys and under chaos. All 315 answers were right.
