# ops69: the first `ACCEPT` gave up what three live workers had

**Found by** an independent test of the fixes to recovery.

**How it showed.** As [ops62](ops62-a-copied-survivor-is-refused.md), but the survivor's disk had been replaced, and two new workers had every commit too.

**Cause.** None of them had a disk that the backup lists, and the given-up worker proved the backup. So they passed for a trial's.

**Fix.** Beside a backup or a standby, the first `ACCEPT` also fails if more than one worker has the refused history.

**What is left.** `RECOVER` still refuses, as in ops62. A single such worker, on a disk that the backup does not list, still passes for a trial's while the replicas prove the backup.

**Cost.** To give up a trial of several workers beside a backup takes a second `ACCEPT`.

**Test.** `test_ops69_…` in `tests/bugs/test_doubtful_recoveries.py`.
