# k72: after a failed `commit()` or `rollback()`, ADBC's rows committed one by one

**How it showed.** A cursor that repeated its statement, as a retry does, was not refused, and no later rollback undid its rows. So it was after a lost transaction had been ended with `ROLLBACK` in SQL.

**Found by** a tester, in the second try at k67.

**Cause.** The driver begins its next transaction only after a success, and a prepared statement names none. A pass forgot that a lost transaction was a driver's.

**Fix.** A failed `EndTransaction` leaves a failed transaction behind, until a rollback or a `BeginTransaction`. A lost one keeps its successor.

**Tests.** `test_k72_…` in `tests/bugs/test_drivers.py`.

**Cost.** Protocol: a client that goes on without a transaction after such a failure must roll back first.

**Second try.** In 94 random sessions of inserts, errors, cuts and endings, by the driver and in SQL, no row committed by itself and no commit was
partial.
