# ops65: a second step made a tentative recovery final

**Found by** an independent test of the fixes to recovery.

**How it showed.** `RECOVER` took a rehearsal's history from one worker, and a later commit of it from another. When the cluster's replicas joined, nothing spoke of a trial, and the first `ACCEPT` kept it.

**Cause.** Each step wrote the mark of [ops57](ops57-a-rehearsal-replaces-a-late-cluster.md) anew, and the second was judged by the rehearsal's own set.

**Fix.** Only a proof clears the mark.

**Cost.** None.

**Test.** `test_ops65_…` in `tests/bugs/test_doubtful_recoveries.py`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
