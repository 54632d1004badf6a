# ops11: a recovery forgot the last backup, whose files were then deleted

**How it showed.** Monday's backup was restored and recovered, and a table dropped. Tuesday's backup, after which nothing had changed, then lacked that table's file.

**Found by** an independent test of the operator's tools.

**Cause.** A backup's row had no commit id, and reached the replicas only with the next change.

**Fix.** `backup` asks for a commit, by a counter. A coordinator makes it once it has a proof and a quorum. `backup` waits for that before it copies, so the copy is current.
The end of a backup asks too if an older one's files may then go, and they wait for it.

**Cost.** A backup takes a commit, so all earlier ones need `RECOVER CATALOG`. It waits up to 10 s for a cluster that has no quorum.

**Considered.** `backup` could commit by itself. But one that a timer starts between a restore and its recovery would part the catalog from its replicas.

**Left.** A backup of a stopped cluster is forgotten if an older one is restored before the next start, since nothing in the cluster knows of it. A first version
had each recovery keep all files as if there were such a backup. `test_p16_no_write_is_lost_…` then failed, since merged files never went.

**Tests.** `test_ops11_…` in `tests/bugs/test_confirmations.py`.
