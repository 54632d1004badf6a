# ops41: `RECOVER` took the history of a rehearsed recovery

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was recovered beside copies of the workers' folders, and a table was dropped there. One of those folders joined the idle cluster. `RECOVER` dropped the real table, and its files were deleted.

**Cause.** A trial was known only by the leap of an acceptance. Copies of the replicas prove a backup, so this one had none.

**Fix.** Every trial is forced, by an acceptance or by a doubtful proof, and the history records that. Such a history is refused if the catalog's own disks show that no quorum went on to it,
or if the disks under its own set's names show that none has had a commit since it was forced. A recovery first goes to the latest replica from before that point, so it keeps all that
the cluster shares with the trial, and `ACCEPT` then loses nothing.

**What failed.** The simulation's judge was made to check that a refused recovery still has every confirmed change. That found two mistakes in the first try. Disks that had gone beyond the
step did not count as having followed it. And a history that was forced after its last commit was refused whole.
On real processes, 2 of 10 runs then took the trial after the step, since the disks that it had caught up with counted as unheard for a moment.

**Cost.** If the first commit after a doubtful proof reaches too few replicas and the database then loses it, `RECOVER` refuses it too, and `ACCEPT` must follow. It was never confirmed.
The simulation's last recovery ends with a proof in 75.8% of the seeds, where it did in 76.1%.

**Tests.** `test_ops41_…` in `tests/bugs/test_trials.py`, and `ops41_…` in `crates/replication/src/history.rs`.

**Second try.** It found [ops52](ops52-a-rehearsal-replaces-a-cluster-that-moved.md).

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
