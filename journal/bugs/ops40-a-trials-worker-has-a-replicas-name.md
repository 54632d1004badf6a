# ops40: a trial's worker with a replica's name made `RECOVER` take the trial

**Found by** an independent test of the operator's tools.

**How it showed.** The folder of a trial's `worker-0` took the place of the cluster's. After a restore or a failover, `RECOVER` dropped the table that the trial had dropped, though the two other replicas held to it.

**Cause.** [ops36](ops36-a-recovery-takes-a-trials-history.md) asked that one of the catalog's own replicas has followed the other history, and knew them by name.

**Fix.** Each name now gives a `Witness`, which says whether the catalog lists that very disk under it. Only such a disk speaks for a replica. Without one, an accepted history is taken only into a copy,
and no longer into a standby. Each of its replicas must then have joined empty or with that history.

**What is left.** A trial that was accepted on a copy of one replica's folder, with its `tables/disk` and its name, and that returns in that replica's place. It has the same bytes as that worker would have after
a true acceptance without the others. The same holds if trials' folders replace every replica. The docs say to delete that file in a copy.

**Cost.** After an acceptance by disks that are all newer than the catalog, a standby cannot be recovered, and a backup must be restored.

**Tests.** `test_ops40_…` in `tests/bugs/test_trials.py`, and `ops40_…` in `crates/replication/src/history.rs`.

**Second try.** It held in an independent test's own scenes.
