# rec4: a promotion failed statements, and could restart a coordinator

**How it showed.** Sixteen short failovers under load gave 25 errors. Twice a coordinator said that the database had lost commits, though it had not.

**Found by** an independent record of clients under faults.

**Cause.** That of [sto6](sto6-a-standby-taken-for-a-primary.md), which also has the fix. A standby that was still replaying showed an old log of commits.

**Tests.** `test_sto6_a_statement_waits_for_a_standby_to_be_promoted` in `tests/bugs/test_failover.py`.
