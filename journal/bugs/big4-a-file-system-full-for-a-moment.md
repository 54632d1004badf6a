# big4: a file system that something else filled for two seconds failed a query at once

**Found by** an independent test of the core, in the second try at [big2](big2-a-full-file-system.md) and [n21](n21-one-full-disk-failed-a-query.md), whose fixes brought it.

**Showed.** A join that had 40 MiB of a file system of 4 GiB got 53100 within a second.

**Cause.** `ENOSPC` was taken for a budget that is used up, which waiting does not mend. By reading, a small query's write also evicted the largest one for the same passing fault.

**Fix.** The largest query's failure is now `NoSpace`, which is tried again for 15 s like any trouble of a worker. After that, the bound of three disks applies. A worker evicts nobody until writes have failed for 8 s.

**Not chosen.** Comparing what the queries hold with the size of the file system. Workers and tables may share it, so a culprit's part can be small.

**Cost.** A query that really does not fit fails 15 s later, and a small one waits about 10 s for the eviction of a large one. Workers send one more kind of failure.

**Tests.** `big4_…` in the stories and in `runtime/src/disk.rs`. `big2_…` there now expects `NoSpace`, and the eviction after 8 s.

**Second try,** by an independent test. The fix held, but was tried only lightly.
