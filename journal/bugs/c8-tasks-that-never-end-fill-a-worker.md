# c8: two users, or one on small workers, shut everybody out

**Showed.** Beside twelve cursors each over a long cross join, a third user's lookup waited for `slots`
without end.

**Cause.** A place was kept only if all of a worker's tasks were one user's. On 192 MiB the task was sent, and
found no seat.

**Fix.** The scheduler notes which tasks linger. If those fill a worker's slots, a user who has no task there
gets a place. The seat is c5's.

**Test.** `test_c8_…` in `tests/bugs/test_stability.py`.

**Cost.** Such a worker can have up to 16 more tasks.
