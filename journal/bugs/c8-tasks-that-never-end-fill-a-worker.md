# c8: two users, or one on small workers, shut everybody out

**Showed.** Beside twelve cursors each over a long cross join, a third user's lookup waited for `slots`
without end.

**Cause.** A place was kept only if all of a worker's tasks were one user's. On 192 MiB the task was sent, and
found no seat.

**Fix.** The scheduler notes which tasks linger. If those fill a worker's slots, a user who has no task there
gets a place. The seat is c5's.

**Test.** `test_c8_…` in `tests/bugs/test_stability.py`.

**Cost.** Such a worker can have up to 16 more tasks.

**Second try.** A lookup and a join of several stages answered within 3 s beside 3, 16 and 20 users with such tasks, on 192 MiB and 1 GiB.
Beside 40 on one worker of 192 MiB the join had not after 25 s. That is [c38](c38-more-long-tasks-than-places.md).
