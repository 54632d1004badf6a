# p48: an old catalog was believed before any disk had spoken

**How it showed.** After a restore a revoked user read a replaced view, and a `CREATE USER` was confirmed, so that `RECOVER CATALOG` refused.
Every disk was intact and knew better. It happened if all disks had been replaced since the backup, if the backup was from before the first worker
joined, or if another coordinator had stood in meanwhile, never at the same time.

**Found by** a tester of the operator's tools.

**Cause.** A known disk was no longer waited for as soon as a worker of its name had joined, before that had said what it has. A catalog that lists no disk
waited for none. And a coordinator that had never seen another took its own record for proof.

**Fix.** A new disk stands for the old one only once it has spoken. A catalog that has been restored, copied or failed over (p26) needs
half of the disks that it knows, and at least one, whatever the coordinator's record says.

**Tests.** `test_p48_…` in `tests/bugs/test_recovery.py`.

**Cost.** The first start after a restore waits for the workers. If all their disks are empty, or the backup knows none and nothing has changed since, it takes
`ACCEPT CATALOG`.

**What failed.** At first only a disk that the catalog knew could be the one. A standby that had missed nothing but the replacement of all disks was then refused.
Now any disk will do that remembers a commit, and a catalog that is not believed tells none.

**Second try.** Some thirty restores under load, with disks swapped, renamed, retired and emptied since the backup. No old answer was given. With one
of three disks up, which had missed the last commit, a restored catalog waited.
