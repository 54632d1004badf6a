# ops57: a rehearsal replaced the catalog in use while most replicas were late

**Found by** an independent test of [ops52](ops52-a-rehearsal-replaces-a-cluster-that-moved.md)'s fix.

**How it showed.** The rehearsal's workers had names of their own. One joined while two of the cluster's three were not up yet, and `RECOVER` dropped the table that the rehearsal had dropped.

**Cause.** A replica that was unheard, and not in the other history's set, counted as having left for that history.

**Fix.** Absence speaks only beside a restored backup, and only tentatively, as a copy does in [ops40](ops40-a-trials-worker-has-a-replicas-name.md). If that history's own replicas give no proof, and a worker has joined
that took no part in it, the error says that it may be a trial's, and the next `ACCEPT` fails too.

**Not chosen.** To refuse beside a backup as well. An old backup of a cluster whose workers have all been replaced looks the same, and must recover.

**Cost.** A standby that missed both a doubtful proof and the departure of most replicas cannot be recovered, and a backup must be restored.

**Tests.** `test_ops57_…` in `tests/bugs/test_trials.py`, and a line of `ops41_…` in `crates/replication/src/history.rs`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
