# n1: workers that were given up vouched for an old backup

**Found by** an independent test of the limits that the docs admitted.

**How it showed.** One worker of three went on after `ACCEPT`. With an earlier backup and the other two, `RECOVER` succeeded without a confirmed change.

**Cause.** A proof trusts that any two quorums meet. An administrator's word breaks that, and the absent disks cannot be told.

**Fix.** Only a worker that has been away can have been given up. Each now says whether it has been stopped, paused or cut off since it was last told.
Beside a restored catalog, or a coordinator without an intact record, such a one counts only once every replica has been heard. See [the quorum](../catalog-quorum.md#histories-and-proofs-that-hold).

**Rejected.** To wait for all only if the recovery found no news: the absent workers may have later commits than the backup, and still not the last.

**What is left.** A backup that names none of the workers who went on cannot learn of them.

**Cost.** After a restore with a replica gone for good, `RECOVER` takes all there is and fails, and `ACCEPT` must follow. Since [ops26](ops26-refused-workers-vouch-for-a-backup.md) that also holds if the other workers ran all along.

**Tests.** `test_n1_…` in `tests/bugs/test_histories.py`.
