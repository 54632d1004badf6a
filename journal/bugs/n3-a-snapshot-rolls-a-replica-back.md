# n3: a replica that a snapshot rolled back vouched for an old catalog (narrowed)

**Found by** an independent test of the limits that the docs admitted.

**How it showed.** A machine with the catalog and one worker went back. With a worker that had missed the commit, and the third away, the old view answered.

**Cause.** A snapshot leaves no trace on the disk.

**Fix.** The rule of [n1](n1-given-up-workers-vouch.md): a disk is rolled back only while its worker is stopped. A coordinator whose folder went back with it has no
intact record, and one whose folder did not has the lost commit in its record.

**Rejected.** A boot id on each disk. It needs a new format, and misses a volume that is rolled back under a machine that runs.

**What is left.** One of several coordinators that was down during the commit, and whose machine has not restarted. To close that, no cluster could start with a replica away.

**Cost.** If all machines restart and a replica does not come back, the cluster needs `ACCEPT CATALOG`.

**Tests.** `test_n3_…` in `tests/bugs/test_histories.py`.
