# ops70: a second `RECOVER` erased the doubt of the first

**Found by** an independent test of the fixes to recovery.

**How it showed.** A refused `RECOVER` was repeated while the worker that was ahead restarted. The first `ACCEPT` then gave up its rows.

**Cause.** Each look at the replicas wrote [the doubt](ops63-a-refused-recovery-is-forgotten.md) anew, from the live workers alone.

**Fix.** A look only raises it. A step that has changed the catalog may lower it.

**Cost.** None.

**Test.** `test_ops70_…` in `tests/bugs/test_doubtful_recoveries.py`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
