# p35: a coordinator that is stopping answered 58030

**How it showed.** In the promise check, `coordinators` with seed 13, a Flight SQL login met its coordinator's SIGTERM, and got
`58030 the catalog … cannot be used: it has been closed`. The documents promise 57P01 or a lost connection, on which
a client turns to another coordinator.

**Cause.** A clean stop closes the SQLite catalog while connections are still served, and `close` marks the log as failed.

**Fix.** A catalog that has been closed refuses with 57P01. One whose log has failed, and whose coordinator is about to
start again, refuses with 57P03.

**Test.** `test_p35_…` in `tests/bugs/test_admitted.py`.

**Cost.** None.

**Second try.** Eight writers met ten SIGTERMs on each catalog. They got 57P01 or lost their connections. Every confirmed row was there once, and
none that had been refused.
