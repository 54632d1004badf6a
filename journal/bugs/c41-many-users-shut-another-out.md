# c41, L16: some dozens of users whose tasks never end kept another waiting

**How it showed.** Forty users each left two cursors open over a cross join that takes hours, on one worker of 1 GiB. Another user's lookup
waited until one of those ended.

**Found by** the second try at c8.

**Cause and fix.** Those of [c38](c38-more-long-tasks-than-places.md), which is the same bug on the smallest worker. It was first thought
that to take places back would keep every long task from ending. It does not, since the oldest tasks are never disturbed.

**Test.** `test_c41_…` in `tests/bugs/test_admitted.py`.
