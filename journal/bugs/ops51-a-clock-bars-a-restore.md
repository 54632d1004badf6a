# ops51: a clock that was set back barred a restore

**Found by** an independent test of the operator's tools.

**How it showed.** A coordinator ran a day ahead, and was killed. Once the clock was right, `restore` said that it was still using the catalog.

**Cause.** After waiting one lease, `restore` compared the lease's time with the clock again.

**Fix.** It asks whether the lease was renewed meanwhile, as an upgrade does.

**Cost.** None.

**Test.** `test_ops51_…` in `tests/bugs/test_backups.py`.
