# s13: `backup --to` the catalog corrupted it

**How it showed.** The command succeeded, and the old log was then applied to the new file.

**Cause.** The target was replaced unseen.

**Fix.** A target is refused if it is a catalog that has ever been opened, which its log or its lock file
shows, or one of the files beside such a catalog, under any link. That covers swapped flags, also while the
cluster is stopped.

**Test.** `test_s13_…` in `tests/bugs/test_storage.py` and `test_catalog.py`.

**Cost.** None.

**Second try.** A backup onto a hard link of the running catalog replaced only that name, and later writes survived a kill.
Other sources and targets were not safe, which is s31.
