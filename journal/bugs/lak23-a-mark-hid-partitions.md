# lak23: an empty `DONE` beside `_day=…` folders made `COPY` confirm 0 rows

**Found by.** An independent test of the fixes of files.

**How it showed.** With `_day=1/a.csv` and an empty `DONE`, a load succeeded with no row, and a declared table was empty. With a real file in the mark's place, only that was read.

**Cause.** Such a folder was a partition only if every file was in one, and the mark counted as a file. Neither CSV nor `COPY` has `PARTITIONED BY` to say otherwise.

**Fix.** Empty files do not count, and a column that the statement declares or loads makes its folders partitions. Parquet had the second half too.

**Cost.** A load reads such folders where it passed them over.

**Test.** `test_lak23_…` in `tests/lake/test_csv.py`.

**Second try.** Empty marks held. One that `echo` or `date` had written still hid the partitions, and was read as a header with no rows.
Now a file that is named as a mark does not count either, so such a folder is refused.
