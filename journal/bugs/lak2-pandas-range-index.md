# lak2: the key of a pandas frame was NULL in some files

**Found by.** An independent test of files, buckets and Iceberg.

**How it showed.** Frames indexed by 1, 2, 5 and by 6, 7, 8 were loaded as 1, 2, 5 and three NULLs.

**Cause.** pandas writes no column for evenly spaced keys, only a range in its note in the footer.

**Fix.** `RangeIndex` reads the note, and the scan computes each key from its row's position. A named range is a column of the file.
An unnamed one only fills `__index_level_0__` where other files have that. With `partition_cols`, each part gets the note of the whole
frame, and the keys are lost for good. Reading such a column is 42804.

**Cost.** Tables over such files gain a column. The note is parsed whenever a file of pandas is opened.

**Test.** `test_lak2_…` in `tests/lake/test_writers.py`.

**Periods.** January 2026 was read as 672, and loaded into text so. SQL has no such type, and a date would not fit the tables that exist, so reading one is 0A000
unless its column is declared as an integer. Its bounds rule out nothing, or `month = 202601` would find no row in silence.

**Second try.** It held, for periods. Indexes were not tried.
