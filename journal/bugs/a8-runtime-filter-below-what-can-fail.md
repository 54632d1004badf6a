# a8: a runtime filter made a right query fail

**Showed.** `max(budget) / count(s.id)` over a `LEFT JOIN`, joined to ten keys, failed with a division by
zero. With `adaptive = off` it had ten rows.

**Cause.** A filter may drop only some rows of a key. An aggregate, a window, or an outer, anti or mark join
then yields rows that the query never has. The filter's join drops them, but the division met them first.

**Fix.** A filter does not go below such a node if anything between it and the filter's join can fail. Where
it does go, no condition that can fail may later be reordered to before that join.

**Test.** `test_a8_…` in `tests/bugs/test_pivots.py`.

**Cost.** Such an aggregate or join reads all of its input.

**Second try.** A failing window, `sqrt` and `HAVING` below a join with a runtime filter: some twenty runs of
each on 2 and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read
at once. No wrong answer and no error.
