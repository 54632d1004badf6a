# ops72: a standby takes a rehearsal from copies under other names (open)

**Found by** an independent test of [ops40](ops40-a-trials-worker-has-a-replicas-name.md)'s fix.

**How it shows.** A recovery is rehearsed on copies that kept `tables/disk`, and they are renamed. Two of them join after a failover, before any replica, and `RECOVER` writes the rehearsal into the standby.
The replicas keep the true history, and a restored backup recovers it.

**Cause,** as read. For a history that was forced but not accepted, `History::standing_of` counts renamed copies among the replicas that have been replaced, whatever the catalog's origin.

**Fix.** None was tried, for lack of time. Beside a standby, only disks that vouch should count there.

**Test.** `test_ops72_…` in `tests/bugs/test_doubtful_recoveries.py`, expected to fail.
