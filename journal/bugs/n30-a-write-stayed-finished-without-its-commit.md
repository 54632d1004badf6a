# n30: a write stayed `finished` in the history, and its rows were not there

**Found by** the history's own tests. It was among the README's known issues.

**How it showed.** `BEGIN`, an insert, and a kill of the coordinator. `system.queries` called the insert finished for good.

**Cause.** Only the session knew which finished writes still waited for a commit.

**Fix.** Such a row is marked with its coordinator's epoch, and the commit clears the mark in its own transaction of the database. The transaction that closes a silent coordinator's epoch
marks its remaining writes as rolled back, since they can no longer commit. It does so only in a proven catalog: an old one may have the mark and lack the commit.

**Not chosen.** To go by the coordinator's lease. One that has only paused can still commit after that has lapsed.

**Tests.** `test_n30_…` in `tests/test_history_of_writes.py`.

**Cost.** Format: `queries` has a column `unsettled`, with a partial index. A write that does not commit at once updates its row twice more, without waiting for another sync. Not timed.

**Second try.** The first case held in an independent test, which found [cli28](cli28-an-idle-statement-turned-failed.md) beside it.

**After a recovery.** A later test saw five uncommitted writes stay `finished`. In the one that was read, a lagging failover and `RECOVER CATALOG` followed the kill.
By reading, that is the case of the unproven catalog above: the replicas bring back commits, but not the clearing of marks. The outcome is then unknown, and the row stays as the docs say.
