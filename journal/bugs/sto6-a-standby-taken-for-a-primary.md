# sto6: statements failed with 58030 while a standby was being promoted

**How it showed.** The catalog's address led to a hot standby for two seconds. Statements failed at once, though they wait for a server that is down.

**Found by** an independent test of stored tables and the catalog.

**Cause.** A connection to a server in recovery was accepted. Asking it for its timeline raised an error that was taken for a lasting one.

**Fix.** A standby is unavailable, like a server that is down. So nothing is read from one that is still replaying. A server's `lock_timeout` gave the same lasting error, and is now switched off for our sessions.

**Cost.** One more query for each new connection.

**Tests.** `test_sto6_…` in `tests/bugs/test_failover.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
