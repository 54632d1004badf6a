# ops50: a dead worker could not be retired after a restart

**Found by** an independent test of the operator's tools.

**How it showed.** `RETIRE` gave 42704 for a worker whose files had been made again. It later came back `active`.

**Cause.** Once the catalog had forgotten its disk, only the coordinator's memory had its name.

**Fix.** The catalog keeps the names of the last 4,096 such workers. A misspelled name is still refused.

**Cost.** A new table, `former_workers`. Backups have it, and since [ops58](ops58-a-recovery-forgets-former-workers.md) the replicas do.

**Tests.** `test_ops50_…` in `tests/bugs/test_retirement.py`.
