# s5: the files of the last backup were never moved or repaired

**How it showed.** The holders of merged files were retired and removed. A restored backup could not read its table.

**Cause.** As for p4: a replaced file was not tended, and did not keep a worker from being `retired`.

**Fix.** Every file in a manifest is repaired, moved and counted.

**Tests.** `test_s5_…`, and `test_a_dropped_table_is_kept_for_two_backups_and_counted_meanwhile`.

**Cost.** None.

**Tried.** Counting such copies in `stored_files` too. The checker once found a worker that claimed more files than it
had, probably kept ones that had just been deleted. So the column counts tables' files, as before.

**Second try.** Tables of one copy were dropped and replaced after a backup, and their holders retired and
erased. The restored backup read both.
