# ops40: a trial's worker with a replica's name made `RECOVER` take the trial

**Found by** an independent test of the operator's tools.

**How it showed.** The folder of a trial's `worker-0` took the place of the cluster's. After a restore or a failover, `RECOVER` dropped the table that the trial had dropped, though the two other replicas held to it.

**Cause.** [ops36](ops36-a-recovery-takes-a-trials-history.md) asked that one of the catalog's own replicas has followed the other history, and knew them by name.

**Fix.** Each name now gives a `Witness`, which says whether the catalog lists that very disk under it. Only such a disk speaks for a replica. Without one, an accepted history is taken only into a copy,
and no longer into a standby. Each of its replicas must then have joined empty or with that history.

**Cost.** After an acceptance by disks that are all newer than the catalog, a standby cannot be recovered, and a backup must be restored.

**Tests.** `test_ops40_…` in `tests/bugs/test_trials.py`, and `ops40_…` in `crates/replication/src/history.rs`.

**Second try.** It held in an independent test's own scenes.

## A copy that kept `tables/disk`

**How it showed.** A backup was accepted on a copy of one replica's whole folder, which then joined in that replica's place. `RECOVER` took the trial.
That was thought to have the same bytes as a true acceptance without the other workers. It has, but only because the disk forgot that it was a copy as soon as it was told of a commit.

**Fix.** `tables/stamp` keeps the revision at which the folder was last found to be a copy. A disk that was copied since the catalog's last commit is `Moved`, not `Listed`.

| The copies that have the other history | `RECOVER` |
|---|---|
| Any, beside the catalog in use | Refuses an accepted history. |
| A quorum, beside a backup or a standby | Takes it. |
| Fewer, and the replicas that it cut out rule out a quorum | Refuses. |
| Fewer, and the others are away | Takes it into a backup only, as tentative. Replicas that join before the proof and took no part disown it, and nothing is answered. |

**What failed.** At first copies spoke only as a quorum that no replica contradicted. 44 of 100,000 seeds of the simulation then ended stuck, most without a confirmed change:
a true survivor had once been put back from a copy, and the other replicas were gone for good. That is why a backup takes such a history, and the proof decides.

**Cost.** The stamp has one more number. A backup from before a move needs `ACCEPT` after `RECOVER`, if only a minority of its replicas went on.

**No fix is possible for the rest.** To move a cluster is to copy its folders, start on the copies, and leave the originals. A trial whose copies replace most replicas is the same steps,
and its changes were confirmed by a quorum, so a recovery must bring them back. A snapshot of a whole disk leaves no trace at all, as in [n3](n3-a-snapshot-rolls-a-replica-back.md).
Replicas that were themselves copied or renamed cannot disown a copy, since they may have forgotten their part. And a copy that is older than the backup which was tried on it looks like a replica that had moved by then.
That last case alone could be told, if the catalog recorded each disk's revision of copying. It was not built.

**Tests.** Three more `test_ops40_…`, of which that of most replicas is expected to fail.

## Copies under other names

**Found by** a second reader of [ops54](ops54-a-recovery-refuses-renamed-workers.md)'s fix, which had let them speak like copies under the replicas' names.

**How it showed.** Two of a trial's workers joined under their own names, on copies that had kept `tables/disk`. `RECOVER` took the trial, also beside the third replica. A standby would have taken it too.

**Fix.** A copy under another name does not vouch, since the replica may have gone on under its own. Only a restored backup takes the history of such disks: at once if no replica is unheard or holds to the catalog,
and tentatively if some are unheard.

**Cost.** After an acceptance, a renaming and the loss of a disk, `RECOVER` may have to be followed by two `ACCEPT`s.

**Test.** `test_ops40_nor_do_copies_of_most_replicas_under_other_names`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
