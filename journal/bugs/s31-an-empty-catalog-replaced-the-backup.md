# s31: the backup of a lost catalog replaced the last good one

**How it showed.** In a second try at s13. With an empty file, an empty database or a new catalog for `--catalog`, `backup`
succeeded, and put an empty catalog in the place of the earlier backup. A nightly job would do that on the night after the
loss. It also gave a user's own SQLite file the catalog's tables, and replaced a key or a table's copy if `--to` named one.

**Cause.** Opening a database made it a catalog, and any target was replaced that was no live catalog.

**Fix.** A file that is the source must be a catalog, or empty. A target that has anything in it must be a backup of the same cluster.

**Test.** `test_s31_…` in `tests/bugs/test_catalog.py`.

**Cost.** A backup that is too damaged to name its cluster must be deleted by hand.

**Second try.** A link to the live catalog, its log, a restored catalog and a file of text were all refused as targets.
