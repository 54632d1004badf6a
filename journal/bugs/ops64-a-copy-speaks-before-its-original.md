# ops64: a trial's copies spoke for replicas that were there

**Found by** an independent test of the fixes to recovery.

**How it showed.** A trial's workers, on copies that had kept `tables/disk`, joined under their own names just before the cluster's. `RECOVER` took the trial.

**Cause.** Of two disks with one id the later gets a new one, and [ops54](ops54-a-recovery-refuses-renamed-workers.md) asked the disk with the listed id before the one with the name.

**Fix.** A disk that has the replica's name, vouches, and has not followed the other history speaks before a copied or renamed one.

**Cost.** If such a disk is no replica after all, it must be stopped for the recovery.

**Test.** `test_ops64_…` in `tests/bugs/test_doubtful_recoveries.py`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
