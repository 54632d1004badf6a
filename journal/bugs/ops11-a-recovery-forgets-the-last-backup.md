# ops11: a recovery forgot the last backup, whose files were then deleted

**How it showed.** Monday's backup was restored and recovered, and a table dropped. Tuesday's backup, after which nothing had changed, then lacked that table's file.

**Found by** an independent test of the operator's tools.

**Cause.** A backup's row had no commit id, and reached the replicas only with the next change.

**Fix.** `backup` asks for a commit, by a counter. A coordinator makes it once it has a proof and a quorum. `backup` waits for that before it copies, so the copy is current.
The end of a backup asks too if an older one's files may then go, and they wait for it. A backup that was made while nothing could commit names the files
of the last commit. So a recovery keeps those as if there were one, if the cluster has any backups.

**Cost.** A backup takes a commit, so all earlier ones need `RECOVER CATALOG`. It waits up to 10 s for a cluster that has no quorum. After a recovery, the room of a
table that is then dropped comes back only after two backups.

**Considered.** `backup` could commit by itself. But one that a timer starts between a restore and its recovery would part the catalog from its replicas.

**Tests.** `test_ops11_…` in `tests/bugs/test_confirmations.py`.
