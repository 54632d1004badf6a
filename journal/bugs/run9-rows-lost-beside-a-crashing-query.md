# run9: a query that crashed workers escaped blame by starting over

**Found by** the simulator, in one of 73,000 new seeds. It has not been seen on a real cluster, where we know of nothing that crashes a process.

**Showed.** With poison, seed 72326145 crashed its only worker eight times, and ended in "rows that cannot be computed again were lost". We first took that for a bystander's error. It was the culprit's.

**Cause.** Each crash also took the only copy of rows that can vary, so the query started over. Its suspects were slices of stages that no longer existed, and were never tried alone.

**Fix.** A query that has twice started over with untried suspects makes all of its attempts alone. The next crash fails it.

**Not chosen.** Doing so the first time, or failing it at once. A crash names all that the worker was running, so that could hit an innocent query.

**Cost.** Such a query crashes workers in three rounds, where any other has two.

**Test.** `run9_…` in the simulator's `tests.rs`.
