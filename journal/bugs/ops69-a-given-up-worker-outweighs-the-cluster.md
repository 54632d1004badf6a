# ops69: the first `ACCEPT` gave up what three live workers had

**Found by** an independent test of the fixes to recovery.

**How it showed.** As [ops62](ops62-a-copied-survivor-is-refused.md), but the survivor's disk had been replaced, and two new workers had every commit too.

**Cause.** None of them had a disk that the backup lists, and the given-up worker proved the backup. So they passed for a trial's.

**Fix.** Beside a backup or a standby, the first `ACCEPT` fails whoever has the refused history, if that covers the catalog.
A first fix asked for more than one such worker. That left a single one unguarded, on a disk that the backup does not list. The rule now has no such cases.

**What is left.** `RECOVER` still refuses, as in ops62.

**Cost.** To give up a trial beside a backup or a standby takes a second `ACCEPT` after a refused `RECOVER`. `test_ops40_a_trials_worker_…` and `test_ops41_…` now expect that.

**Tests.** `test_ops69_…` in `tests/bugs/test_doubtful_recoveries.py`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
