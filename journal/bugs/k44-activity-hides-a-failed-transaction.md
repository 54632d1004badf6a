# k44: `pg_stat_activity` did not show a failed transaction

**How it showed.** A session whose transaction had failed was `idle in transaction`.

**Cause.** A session's row had no such state.

**Fix.** It has, and is `idle in transaction (aborted)`.

**Tests.** `test_k44_…` in `tests/bugs/test_admitted.py`.

**Cost.** The news that coordinators exchange has one more field.

**Second try.** An error of syntax, one on a worker, and `ROLLBACK TO` after an error gave PostgreSQL's states.
