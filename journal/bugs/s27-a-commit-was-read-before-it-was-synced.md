# s27: a commit to a SQLite catalog could be read before it was synced

**How it showed.** With the log's sync held up, another session saw a new view. A loss of power would have
taken back what it had seen.

**Cause.** The sync follows the commit, so that other writes need not wait for the disk.

**Fix.** A read that finds a revision which is not known to be durable syncs the log before it returns.

**Test.** `test_s27_…` in `tests/bugs/test_catalog.py`.

**Cost.** A statement that begins during a commit waits for its sync. Coordinators that share a file sync once
for each other's change that they read.
