# rec11: any user saw the ids of the workers' disks

**How it showed.** `system.workers.disk` was not NULL for a plain user, as the manual says it is.

**Found by** an independent record of clients under faults.

**Cause.** Only the two counts beside it were hidden.

**Fix.** It is hidden with them.

**Cost.** None.

**Tests.** `test_rec11_…` in `tests/bugs/test_lock_outs.py`.

**Second try.** An independent test of the clients only reran these tests, which passed.
