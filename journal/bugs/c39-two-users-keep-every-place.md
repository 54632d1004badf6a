# c39: two users could keep every place among the running

**How it showed.** Two users each leave 100 long queries open, which `max_running` allows. Any other user's query that needs more
than its trial of 250 ms then waits for `admission` until one of them ends, for up to 12 hours.

**Found by** its fixer, while mending [c38](c38-more-long-tasks-than-places.md).

**Cause.** The next free place went to the user with the fewest, but no place was ever taken back.

**Fix.** If the query whose turn it is has used up its trial, and another user has at least four more running than its own,
that user's newest goes back to the queue. It keeps its work and its running tasks, and is never refused.
The same happens when the seat is due to a query at another coordinator.

**Tests.** `test_c39_…` in `tests/bugs/test_stability.py`, and `c39_…` in `scheduler/src/admission.rs`.

**Cost.** A query's `state` can go from `running` back to `queued`, and its rows then pause.

**Second try.** Fifteen sessions shared 8 places at two coordinators while two workers were killed. Nineteen queries were seen to go back to
the queue, and all 120 answers and 56 inserts were exact.
