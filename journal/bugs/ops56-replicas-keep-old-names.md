# ops56: after a second renaming, `RECOVER` waited for workers that had joined

**Found by** the random histories of [ops54](ops54-a-recovery-refuses-renamed-workers.md).

**How it showed.** All workers were renamed, and nothing else changed. They were renamed again beside a restored backup. `RECOVER` waited for the names in between.

**Cause.** The set took the new names in a commit, and the list of disks only in the next round, which makes none. So the replicas had a set whose names belonged to no disk.

**Fix.** The commit that takes a name out of the set renames its disk.

**Cost.** A change of the set reads the list of disks.

**Test.** `test_ops56_…` in `tests/bugs/test_renamed_workers.py`.
