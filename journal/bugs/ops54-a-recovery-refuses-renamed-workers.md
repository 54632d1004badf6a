# ops54: `RECOVER` refused the history of renamed workers, and `ACCEPT` gave up its rows

**Found by** an independent test of the operator's tools, as a lead. Of 40 random histories of renamings, copies, emptied disks, acceptances and recoveries on real processes, 9 lost rows so.

**How it showed.** After an acceptance, all workers were renamed or copied and one disk was replaced. A backup from before was restored. `RECOVER` said that the histories had parted.
The docs advise `ACCEPT` after `RECOVER` if a replica is gone, and that gave up every insert since the backup.

**Cause.** A renamed or copied disk never spoke for an accepted history, so every name of the backup's set had to be heard. The replaced disk had no old name. And `ACCEPT` did not know that `RECOVER` had taken nothing.

**Fix.** A quorum of the set speaks for a history if one of them has a disk that the backup lists, however it has moved. That also recovers a backup with a commit that was given up.
A disk speaks for the name under which the backup lists it, also if another disk has that name now. An independent test's random histories had met that after two names were swapped.
Where `RECOVER` still cannot tell a later history from a trial, and the other replicas do not prove the catalog, the next `ACCEPT` at that coordinator fails and gives up nothing.

**What is left.** If most of a backup's disks have been replaced under new names, empty workers must still be started under the old ones, as in [ops36](ops36-a-recovery-takes-a-trials-history.md).

**Cost.** To give such a history up on purpose takes a second `ACCEPT`. Trials' folders that kept `tables/disk` now pass for the cluster's if they replace most replicas. See [ops40](ops40-a-trials-worker-has-a-replicas-name.md).

**Tests.** `test_ops54_…` in `tests/bugs/test_renamed_workers.py`, and `ops40_ops54_…` in `crates/replication/src/history.rs`.

**An unsteady test.** `test_ops54_a_disk_speaks_…` waited for the disks to agree with each other, and they also do before the last change of the set has reached any.
In 5 of 12 runs it killed them then, and the recovered set rightly waited for the former name. The other 7 were those in which the disks had the database's last commit, for which the test now waits.
