# k52: a portal outlived a rollback to a savepoint, and showed the rows that were undone

**How it showed.** asyncpg's cursor from a nested transaction that was rolled back still gave that one's rows.
PostgreSQL answers 34000. Also `CLOSE` did not know portals, `CLOSE ALL` had the wrong tag, and `DECLARE` was refused in
a text of several statements, which is a transaction.

**Cause.** Only the cursors of `DECLARE` were tied to savepoints and to `CLOSE`.

**Fix.** Savepoints are numbered, and a portal knows the last before its `Bind`. `ROLLBACK TO` and `CLOSE` tell the
protocol which to release.

A cursor that had taken the name of an older one outlived a rollback too, as the fuzzer of conversations found later.
Cursors are now known by number.

**Tests.** `test_k52_…` in `tests/bugs/test_drivers.py`, and `tests/fuzz/sessions.py`.

**Cost.** None.

**Second try.** A portal of a released inner savepoint ended with the outer one, and an earlier portal went on, as in PostgreSQL.
