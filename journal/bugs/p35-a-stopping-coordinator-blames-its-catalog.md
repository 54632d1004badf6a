# p35: a coordinator that is stopping answers 58030 (open)

**How it showed.** In the promise check, `coordinators` with seed 13, a Flight SQL login met its coordinator's SIGTERM, and got
`58030 the catalog … cannot be used: it has been closed`. The documents promise 57P01 or a lost connection, on which
a client turns to another coordinator.

**Cause.** A clean stop closes the SQLite catalog while connections are still served, and `close` marks the log as failed.

**Tests.** `test_p35_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing yet.
