# big2: when a file system filled, small queries failed and the user who filled it kept the room

**Found by** an independent test of many workers. An idle cursor held 304 of 400 MiB under a budget of 1 GiB, and another user's count failed with 53100.

**Cause.** Queries were evicted only when the budget was passed. A real `ENOSPC` counted as the worker's own trouble, so a task that fitted no disk also filled each in turn.

**Fix.** At `ENOSPC`, what the queries hold counts as all the room there is, and the usual rule chooses who goes. The attempt that asked waits for that, and starts again. If its own
query is the largest, it goes on [elsewhere](n21-one-full-disk-failed-a-query.md), on at most three disks. While all queries together hold under 16 MiB nobody is blamed.

**Cost.** The largest query on a worker whose file system something else has filled can now fail, where the task that asked used to move.

**Tests.** `test_big2_…` in `tests/bugs/test_worker_room.py`, and `big2_…` in `runtime/src/disk.rs`.

**Second try,** by an independent test of the core. The first reproduction passed. It found [big4](big4-a-file-system-full-for-a-moment.md).
