# c5: one statement that was once refused memory stopped every other query

**Showed.** After 'starts again alone' in the log, no other user's lookup ended until that query did.

**Cause.** An attempt that was refused one large allocation took every seat, although smaller batches would
do, and kept them for as long as its slice lasted. Others could stand only beside one long call, and this
attempt yielded often.

**Fix.** Smaller batches are tried in company first. And when no seat has changed hands for 2 s, a user who
has none on the worker runs one attempt without.

**Test.** `test_c5_…` in `tests/bugs/test_stability.py`.

**Cost.** An attempt that needs the whole worker for over 2 s can get company. If it then runs out of memory
it is tried again, and its query does not fail for that.

**Second try.** Another user's joins and a report went on beside a task without end and three aggregates that could not fit, on 192 MiB.
