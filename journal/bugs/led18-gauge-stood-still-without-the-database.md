# led18: `pivotwell_files_under_replicated` stayed 0 while the database was down

**How it showed.** With the database down, one of two holders was killed. The gauge stayed 0.

**Found by** an independent test of the others' leads.

**Cause.** The count first tells the catalog which disks have gone. When that failed, the gauge kept its old value.

**Fix.** The gauge then counts by the manifests that were last read, and the disks that serve now. That alone missed a file that was committed just before
the database went. So if those manifests are known to be old, and a disk has gone since, the gauge is at least 1.

**Cost.** None.

**Tests.** `test_led18_…` in `tests/bugs/test_reports.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
