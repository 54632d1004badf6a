# ops36: `RECOVER` took a trial's history after a failover or a restore

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A trial's worker had joined the cluster, as in [ops1](ops1-a-recovery-rolls-the-catalog-back.md). After a failover or a restore, `RECOVER` dropped the table that the trial had dropped.

**Cause.** Any catalog that had moved could be replaced by an accepted history, whatever its own replicas held.

**Fix.** One of its own replicas must have followed that history, or all must have joined empty. In the second case `ACCEPT` must still follow.
A first try dropped that, and seed 868 of the simulation then served a trial beside emptied replicas. Seed 1016439 showed that only a commit from after
the acceptance means that a replica has followed: an earlier one may just be newer than the backup.

**Cost.** A backup from before an acceptance, all of whose replicas have gone since, needs empty workers under their names. The refusal lists them.

**Tests.** `test_ops36_…` in `tests/bugs/test_histories.py`, and `ops36_…` in `crates/replication/src/history.rs`.

**Second try,** by an independent test at `366277be`. It found ops40 and ops41, and that this fix had caused ops46.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
