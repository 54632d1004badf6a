# ops2: a recovery brought back the password that the file had replaced

**How it showed.** After a start with a new `--admin-password-file`, the catalog was lost, restored and recovered. The old password worked, and the file's did not.

**Found by** an independent test of the operator's tools.

**Cause.** The file is applied before the coordinator has a proof, and so with no commit id. The replicas never got it.

**Fix.** Whatever is written without an id asks for a commit, as in [ops11](ops11-a-recovery-forgets-the-last-backup.md). That includes the upgrade of views. Until that commit is
confirmed, a recovery applies the file again, in its own transaction. If another coordinator recovers, this one does so as soon as it has its proof.
Views are upgraded again after a recovery, since the replicas may be an earlier version's.

**Cost.** A start that changes something takes a commit.

**Considered.** To apply the file after every recovery. A coordinator that has run for long would then undo what a later start or `ALTER USER` has set.

**Tests.** `test_ops2_…` in `tests/bugs/test_confirmations.py`.
