# cli28: a statement of a committed text turned `failed` at the next restart

**Found by** an independent test of the fix of n30, which caused it.

**How it showed.** `CREATE TABLE IF NOT EXISTS t AS …; INSERT …` committed, with `t` there. After a restart, the history called the first one rolled back.

**Cause.** Its row was marked as awaiting a commit. The last statement then began a transaction of its own, as none before it had changed anything, and that commit knew of no mark.

**Fix.** A row is marked by the same test by which the transaction is kept: only once something has changed.

**Cost.** If a coordinator dies in a transaction that has changed nothing, its statements stay `finished`.

**Test.** `test_cli28_…` in `tests/test_history_of_writes.py`.

**Second try.** An independent test only reran these tests, which passed.
