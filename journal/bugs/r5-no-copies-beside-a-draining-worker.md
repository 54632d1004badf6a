# r5: SIGTERM to one of two workers ended a query

**Showed.** `SELECT random() … ORDER BY 1` with a slow client ended in 40001 when one of two workers drained.

**Cause.** No copies were made unless two workers were trusted, and a draining one is not. Its rows could have
been copied by the other.

**Fix.** Each output is copied if any trusted worker other than its holder exists.

**Test.** `test_r5_…` in `tests/bugs/test_core.py`.

**Cost.** The copies themselves, during a drain.

**Second try.** A sort by `random()`, with SIGTERM for one fault in four: some twenty runs of each on 2 and 64
workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read at once. No wrong
answer and no error.

**Another try.** An idle cursor over `ORDER BY random()` outlived all three workers, killed in turn 5 s apart.
