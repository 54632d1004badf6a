# s2: a failed statement and a backup made every later commit vanish

**How it showed.** After an external table had been tried over the cluster's folder, and a backup had run, a
restart lost all that came after the backup.

**Cause.** Closing `catalog.db` as a data file dropped SQLite's POSIX locks. The backup then took itself for
the last connection and deleted the log. A missing log counted as synced.

**Fix.** No statement opens the catalog's files (x13). And `catalog/src/database/log.rs` checks before and
after every write that the log and the catalog are still the files under their names. If the log is gone, the
coordinator folds what it still has open into the catalog and starts again. If the catalog is gone, it refuses
all writes.

**Test.** `test_s2_…` in `tests/bugs/test_storage.py` and `test_catalog.py`.

**Cost.** Two `stat` calls before each write to a SQLite catalog, and two after a sync.

**Second try.** With `-shm` or `.lock` deleted, and then a backup, more inserts and a kill of all nodes, no confirmed row was lost.
