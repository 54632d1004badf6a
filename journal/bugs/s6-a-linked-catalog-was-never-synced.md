# s6: a catalog behind a symbolic link was never synced

**How it showed.** With `catalog.db` a link, inserts were confirmed without any sync on the coordinator.

**Cause.** SQLite keeps its log beside the link's target. We looked beside the link, and took a missing log
for success.

**Fix.** The path is resolved once, and the log is opened then and kept open. A log that cannot be opened is
an error.

**Test.** `test_s6_…` in `tests/bugs/test_storage.py`.

**Cost.** The lock file now lies beside the target.

**Second try.** The log was synced behind a linked folder, a relative link and a link to no file yet, with two coordinators.
