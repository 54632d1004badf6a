# p14, L9: a loss of power could take pivots out of the log

**How it showed.** With SQLite's syncs held up, a query pivoted and ran to its end.

**Cause.** All of the history was synced up to 0.2 s after it was written.

**Fix.** A transaction of the recorder that has a pivot is synced before the work under it begins. PostgreSQL did that
already.

**Tests.** `test_p14_…`.

**Cost.** On SQLite each pivot waits for one sync, and so does whatever is recorded right behind it.
