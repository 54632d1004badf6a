# lak29: a hidden `_tmp=1/` was read beside data that is named as a mark

**Found by** an independent test of the second fix of [lak23](lak23-a-mark-hid-partitions.md), which made it.

**How it showed.** Beside `month_end`, a table also had the rows of `_tmp=1/a.csv`.

**Cause.** That fix did not count such a file when it decided whether `_tmp` is a partition, but still read it.

**Fix.** Every file with bytes counts again. If only files that are named as marks would hide a folder, either reading may be meant, and the statement fails with 22P04 and names both.

**Cost.** Such a folder is refused until the mark is emptied or the data has an extension.

**Test.** `test_lak29_…` in `tests/lake/test_csv.py`. Nobody but its fixer has tried to break it.
