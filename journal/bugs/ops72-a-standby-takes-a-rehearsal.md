# ops72: a standby took a rehearsal from copies under other names

**Found by** an independent test of [ops40](ops40-a-trials-worker-has-a-replicas-name.md)'s fix.

**How it showed.** A recovery is rehearsed on copies that kept `tables/disk`, and they are renamed. Two of them join after a failover, before any replica, and `RECOVER` writes the rehearsal into the standby.
The replicas keep the true history, and a restored backup recovers it.

**Cause.** For a history that was forced but not accepted, `History::standing_of` counted renamed copies among the replicas that have been replaced, whatever the catalog's origin.

**Fix.** Except beside a restored backup, they count only once every replica has joined, with that history or with an empty disk.

**Not chosen.** Never to count them. A cluster whose workers were all renamed, and whose standby missed that, looks the same and must recover.

**What is left.** Renamed copies of all replicas still pass for such a cluster, which is the limit of [ops40](ops40-a-trials-worker-has-a-replicas-name.md).

**Cost.** Such a cluster's `RECOVER` refuses until its last replica has joined, or an empty worker under that name.

**Tests.** `test_ops72_…` in `tests/bugs/test_doubtful_recoveries.py`, and `ops72_…` in `crates/replication/src/history.rs`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
