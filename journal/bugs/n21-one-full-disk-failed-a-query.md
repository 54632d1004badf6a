# n21: 53100 while the cluster's disks were under half full

**Found by** a test of long queries under faults.

**Cause.** A query that passed its line on one worker failed, however much room the others had. Tables, a smaller disk or stalls elsewhere can each make one worker fill first.

**Fix.** The worker reports that the task has outgrown it, and the query goes on without that worker. It fails when no worker is left, or one slice has failed three times.
Passing a `max_scratch_percent` that an administrator has lowered is still final.

**Cost.** A query that fits nowhere fails later, after it has filled each disk that it uses.

**Left.** An exchange's files stay until their query ends, one key must fit one disk, and of several large queries the largest is evicted and not suspended. The documents state these limits.
Each needs a feature: a task that spills to other workers' disks, and a query that gives up its files and waits for its turn.
Two `test_n21_…` with `-m long` show them, and are expected to fail.

**Tests.** `test_n21_…` in `tests/bugs/test_worker_room.py`. Two tests in `runtime/src/disk.rs` now expect `Failure::Outgrown`.

**Second try,** by an independent test of the core. The fix held without faults. With a pause it found [run14](run14-the-worker-with-room-was-away.md).
