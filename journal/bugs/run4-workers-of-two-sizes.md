# run4: a median failed with 53200 once a worker with more memory had joined

**Found by** an independent test of pivots and recovery. On workers of 256 MiB and 4 GiB, "a row of 28.6 MiB is too large".

**Cause.** A partial aggregate filled its rows of states up to half of its own worker's limit, and the reader checked them against another. Any 53200 was final on the first worker to raise it.

**Fix.** `Order::Open` has the cluster's smallest budget, and portions are cut for that. After a 53200 a query goes on with the workers that have more memory, if there are any.
That also covers a large value, and a smaller worker that joins later.

**Cost.** One small worker makes all workers write more rows of states. A query that fits nowhere is tried on each size of worker.

**Test.** `test_run4_…` in `tests/bugs/test_worker_room.py`.

**Second try,** by an independent test of the core. The fix held without faults. With a pause it found [run14](run14-the-worker-with-room-was-away.md).
