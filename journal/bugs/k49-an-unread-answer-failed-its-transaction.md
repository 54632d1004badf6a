# k49: an answer that ADBC left unread failed its transaction

**How it showed.** With autocommit off: an `INSERT`, `fetchone()` of a long answer, and `commit()`, which failed with
25P02.

**Cause.** A query whose stream is closed ends with "nobody reads its answer". That error was not among those that leave
a transaction alone.

**Fix.** It is.

**Tests.** `test_k49_…` in `tests/bugs/test_drivers.py`.

**Cost.** None.

**Second try.** An answer was left open, closed, cancelled, replaced by another and left beside four more. Each transaction
went on and committed.
