# gap4: a seeded sample gave other rows once its table had committed

**Found by** an independent test of earlier testers' leads.

**How it showed.** 497 rows inside the transaction, and 479 after it.

**Cause.** Only committed files had row numbers. The others were sampled by their random names.

**Fix.** A transaction's files are numbered after the committed ones, as the commit will number them. Its own merges picked files by size and so moved rows. They now take only the last files.

**Cost.** Small files between a transaction's large ones wait for the commit to be merged. Uncommitted rows still get other numbers if another writer commits first, or if they are lost and made again.

**Tests.** `test_gap4_…` in `tests/bugs/test_kept_values.py`.

**The rest.** A transaction numbered its rows on from the count of the table's, and the commit from the catalog's next number. Those differ once a compaction has dropped
deleted rows. The manifest now has that number, and both use it. The test is in `tests/bugs/test_stated_limits.py`.
