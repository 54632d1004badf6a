# a5: a WITH query was computed again in each round

**Showed.** `WITH RECURSIVE draw AS (SELECT random() …), walk AS (… FROM walk, draw …)` drew five values for
one.

**Cause.** Only a query that was written twice was marked to be computed once. The planner copies a
recursion's step for each round.

**Fix.** A `WITH` query that can vary and is read in a step is marked too, unless it reads the last round.
A query with no table runs on the coordinator, where the marks had no effect at all, not even for a `WITH`
query that is written twice. There each marked query is now computed first, into a table. An uncorrelated
subquery in a step, such as `(SELECT random())`, had the same fault, and is marked too.

**Test.** `test_a5_…` in `tests/bugs/test_pivots.py`.

**Cost.** Such a query is stored whole, and no condition of the step moves into it.

**Second try.** A volatile `WITH` query over a table, read in a step and outside the recursion: some twenty runs
of each on 2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that
read at once. No wrong answer and no error.
