# rev1: `DROP … IF EXISTS` succeeded, and the view was back after a recovery

**How it showed.** One client's drop waited for its quorum. A second sent the same, found nothing to drop, and was told of success at once. The database then failed over to a standby that lagged.

**Found by** a review of the design.

**Cause.** A transaction without edits neither committed nor waited for the replicas. Its success rested on a commit that none of them had.

**Fix.** Any statement that writes, and ends with its transaction still unchanged, adds `Edit::Idle`. That is decided in `run_and_commit`, so no form of `IF [NOT] EXISTS` can miss it.
Its commit follows the one that it saw, and is confirmed like any other. A repeated logout commits again too.

**Cost.** Such a statement takes a commit, and needs a quorum.

**Considered.** To confirm the catalog's last commit would save the write. But a quorum that has that commit may have gone on with another primary.

**Tests.** `test_rev1_…` in `tests/bugs/test_confirmations.py`.
