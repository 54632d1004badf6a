# ops60: workers that were renamed right after `RECOVER` were strangers for good

**Found by** the scene of `test_ops57_…`, which failed in 3 of 10 runs.

**How it showed.** A backup was recovered on copies of the workers' folders, with new disk ids. As soon as `RECOVER` had answered, they restarted under new names.
The set never followed them, so changes would have needed `ACCEPT CATALOG`. Nothing was lost.

**Cause.** Only a proven catalog lists a disk, in the round after the proof. `RECOVER` waited for the disks to be reconciled, which they are before the proof.
So the catalog first met them under their new names. Of 12 runs of the scene, the 4 that failed were those in which no disk had been told of a commit since.

**Fix.** `RECOVER` and `ACCEPT` also wait until the catalog lists each live disk.

**Cost.** They may take one round more.

**Test.** `test_ops60_…` in `tests/bugs/test_renamed_workers.py`.
