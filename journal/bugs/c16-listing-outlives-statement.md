# c16: a listing went on after its statement had ended

**How it showed.** Thirty folders, each with two links to the next. The query timed out, and the coordinator
went on walking 2^30 paths.

**Cause.** The walk looked only for cycles, and nothing told its thread to stop.

**Fix.** It looks before each entry whether it is still wanted. Links may give one folder 1,000 paths, and lie
100 folders deep. Beyond that the statement fails with `54000`.

**Tests.** `test_c16_…` in `tests/bugs/test_stability.py`.

**Cost.** None.

**Second try.** A new table and a load over the same links were refused at once, and nothing went on computing.
