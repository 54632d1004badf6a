# c38: 40 users with tasks that never end shut everybody out

**How it showed.** On one worker of 192 MiB, beside 40 users with such a task each, another user's join had no answer after 25 s.

**Found by** the second try at [c8](c8-tasks-that-never-end-fill-a-worker.md).

**Cause.** c8 gave a worker 16 places for guests, and never took one back. Guests whose tasks did not end kept them all. The worker
had a bound of 16 of its own, and an attempt that waited to be alone never became a guest there.

**Fix.** Four more places are for newcomers. When a newcomer's task lingers too, the oldest guest's attempt is abandoned, and
its query is no newcomer on that worker again, so long tasks cannot push each other out for ever. The worker's oldest tasks
are never disturbed. The worker lets in whoever the scheduler sends.

**Tests.** `test_c38_…` in `tests/bugs/test_stability.py`, and `c38_…` among the tests of the worker's memory.

**Cost.** Only where over 16 guests' tasks linger on one worker: a displaced attempt's work is lost, and counts in `attempts_retried`.

**Second try.** Up to 30 users with long queries and inserts on one worker of 192 MiB got 276 exact results, and short queries waited at
most 6.7 s. Five long ones met a timeout of 200 s on an overloaded machine. No guest was displaced, so that path was not tried.
Its fixer's two tries with long queries that do end had exact answers too, but none of those was displaced either. A displaced attempt is
abandoned as a failed one is, and no test follows one to its query's end.
