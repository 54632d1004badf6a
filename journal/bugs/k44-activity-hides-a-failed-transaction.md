# k44: `pg_stat_activity` does not say that a transaction has failed (open)

**How it showed.** After `BEGIN` and an error the state is `idle in transaction`. PostgreSQL adds `(aborted)`.

**Cause.** `session/pg_catalog/activity.rs` knows only whether a session is busy, and whether it has a transaction.

**Tests.** `test_k44_…` in `tests/bugs/test_admitted.py`, expected to fail.

**Tried.** Nothing yet.
