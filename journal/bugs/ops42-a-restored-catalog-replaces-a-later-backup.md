# ops42: the backup of a restored catalog replaced a later one

**Found by** an independent test of the operator's tools.

**How it showed.** A timer's `backup` ran between a restore and the coordinators' start.

**Cause.** [ops34](ops34-a-backup-of-a-stale-catalog.md) doubted a copy only while a coordinator ran.

**Fix.** The file that would be replaced is itself a witness. A backup that the replicas have not confirmed replaces none whose last commit the catalog lacks. That also covers a rollback in place, which ops34 had left.

**Cost.** One more read of that file.

**Tests.** `test_ops42_…` in `tests/bugs/test_histories.py`.

**Second try.** It held in an independent test's own scenes.
