# ops28: a recovery that failed left an earlier version's views as they were

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** `RECOVER` took all there was from replicas of `3936fd77`, and timed out. The last worker joined, the cluster answered, and a view gave 42703.

**Cause.** The views were upgraded at the end of a statement that succeeded.

**Fix.** Each statement compares the catalog's count of recoveries after its proof, and has the views upgraded first if that has changed. This also covers other sessions and coordinators.

**Cost.** One comparison in memory for each statement.

**Tests.** `test_ops28_…` in `tests/upgrades/test_versions.py`.
