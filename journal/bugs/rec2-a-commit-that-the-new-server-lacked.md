# rec2: a write failed with 55000, and was there after `RECOVER CATALOG`

**Found by** an independent test of clients under load and faults.

**How it showed.** A coordinator lost the answer to its commit. Another sent that commit to the replicas. The database then failed over to a standby that lacked it.

**Cause.** `write_for_certain` asked the new server whether it had committed, and took the "no" as final. The error of its next try then went to the client.

**Fix.** "No" is final only from the run of the server that was sent the commit. Otherwise the commit waits for a proof of the catalog. If that comes without a recovery, it tries again.
From then on it succeeds or fails with 08007.

**Tests.** `test_rec2_…` in `tests/bugs/test_outcomes.py`.

**Cost.** A conflict on that second try is 08007, and no longer 40001.

**Second try.** An independent test of the clients only reran these tests, which passed.
