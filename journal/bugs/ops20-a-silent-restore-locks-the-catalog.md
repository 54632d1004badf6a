# ops20: a machine that fell silent in a recovery or a restore locked the PostgreSQL catalog

**How it showed.** With one coordinator paused in `RECOVER CATALOG`, every write at the other failed with 57P03, for as long as the pause lasted. So did every `restore` after one that was paused.

**Found by** an independent test of the operator's tools.

**Cause.** A transaction that copies the whole catalog lifted the server's bound on idleness along with that on a statement's time. It holds the lock that all writes need.

**Fix.** Such a write may be idle for 20 s, and a read for the usual 10 minutes.

**Cost.** A restore fails if it takes over 20 s to read one table of its backup.

**Tests.** `test_ops20_…` in `tests/bugs/test_backups.py`.
