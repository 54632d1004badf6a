# gap1: a retry after 08007 was confirmed with no quorum, and its table was lost

**How it showed.** `CREATE TABLE IF NOT EXISTS … AS` gave 08007, since the workers had died. Sent again, it succeeded with no worker alive. After a failover and a recovery there was no table.

**Found by** an independent test of retries and failovers.

**Cause.** That of [rev1](rev1-a-success-without-a-commit.md), which also has the fix and its cost.

**Tests.** `test_gap1_…` in `tests/bugs/test_confirmations.py`.
