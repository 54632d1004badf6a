# ops58: after a recovery, a dead worker could not be retired

**Found by** an independent test of ops50's fix.

**How it showed.** `RETIRE` gave 42704 for a worker whose disk had been forgotten after the backup.

**Cause.** The replicas did not have the table `former_workers`.

**Fix.** A record has that table if a disk has been forgotten since the record before.

**Cost.** Each record reads one more value from the database.

**Test.** `test_ops58_…` in `tests/bugs/test_retirement.py`.
