# ops1: `RECOVER CATALOG` rolled a current catalog back

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was tried out with a spare worker, which later joined the cluster. `RECOVER`, as the hint advised, made the trial's
catalog the cluster's. A row was gone, its files were deleted, and a dropped user logged in.

**Cause.** `Epochs::know` meant both "has this commit" and "gave it up", and an accepted catalog claimed to have given up every commit of a lower
revision. That included commits made after the acceptance.

**Fix.** An acceptance records the ids of what it saw, and nothing else is given up. `History::may_replace` alone decides what a recovery may do. See [the quorum](../catalog-quorum.md#histories-and-proofs-that-hold).
The same mistake had three more forms, which are mended and tested: a trial with no later commit in the cluster, a trial on a copy of a worker's folder,
and a restored backup that finds the trial's worker before or beside the cluster's.

**Rejected.** To set aside every file of a doubted epoch, also of writes that had ended. An acceptance doubts all epochs for good, so no older table would ever
give its room back. Instead an epoch forgets its ended writes if a recovery takes commits from it.

**Cost.** Two tables in the catalog. A worker that returns with a commit that the acceptance did not see stops the cluster until another `ACCEPT`.

**Tests.** `test_ops1_…` in `tests/bugs/test_histories.py`.

**Second try,** by an independent test at `366277be`. It found ops40 and ops41.
