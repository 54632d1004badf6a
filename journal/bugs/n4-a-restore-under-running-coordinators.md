# n4: an answer lacked a commit for a second after a restore in place

**Found by** an independent test of the limits that the docs admitted.

**How it showed.** A coordinator slept through another's commit and a restore, for less than its lease. It then answered with the old view.

**Cause.** Its proof lasted until the next round found a disk ahead.

**Fix.** That of [gap3](gap3-the-old-primary-answers.md): each statement asks the replicas.

**What is left.** With SQLite, queries go on without a quorum. So a restore under running coordinators is missed if the replicas are away too.

**Cost.** That of gap3.

**Tests.** `test_n4_…` in `tests/bugs/test_histories.py`.
