# ops52: a rehearsed recovery replaced a cluster whose workers had moved

**Found by** an independent test of [ops41](ops41-a-rehearsed-recovery-replaces-the-catalog.md)'s fix.

**How it showed.** The cluster's folders were copied, or its workers renamed. A rehearsal's folder joined, and `RECOVER` dropped the table that the rehearsal had dropped.

**Cause.** Against a history without an acceptance, only disks that can vouch upheld the catalog.

**Fix.** Any disk that has a commit, and not that history, upholds it, as it already did against an accepted one.

**Cost.** If most of a backup's replicas are put back from copies, and only newer disks have the later history, `RECOVER` refuses until those copies are emptied.

**Tests.** `test_ops52_…` in `tests/bugs/test_trials.py`, and two rows of `ops41_…` in `crates/replication/src/history.rs`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
