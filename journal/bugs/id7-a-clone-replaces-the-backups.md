# id7: a clone replaced its original's backups

**Found by** an independent test of cluster ids.

**How it showed.** A rehearsal on copies ran the cluster's own schedule. `EXPIRE BACKUPS` deleted the cluster's backups, and `RESTORE CLUSTER` then brought the
rehearsal back. `pivotwell backup` overwrote the only backup of the catalog, after which no recovery was possible.

**Cause.** A backup's owner was the cluster's first id, which a clone shares. An expiry checked no owner at all.

**Fix.** The owner is the id that the cluster had at the backup. A cluster that has taken a new id since is refused, until the file is moved away, or
`BACKUP CLUSTER TO '…' ADOPT` takes the folder.

**Not chosen.** To accept a backup whose last commit is in the catalog's history. A clone whose schedule runs first passes that, as a cluster that has moved does.

**Cost.** After a restore, a move or an acceptance, scheduled backups fail until an administrator acts. The earlier ones stay good, and the age of the last has an alert.

**Beside it,** a gateway moved an open session to a trial that had a spare coordinator's address, which confirmed an insert. A saved session now names its cluster's first id.
A new connection still goes to whatever the gateway lists. And a worker whose folder was swapped with a trial's while it ran confirmed a file that it had written into the other.
It now reads the folder's ids again before it vouches for a file.

**Tests.** `test_id7_…` in `tests/bugs/test_cluster_ids.py`, `test_a_session_does_not_move_…` in `tests/gateway/test_moves.py`, and `a_file_that_lands_…` in `crates/filestore/src/folder.rs`.
