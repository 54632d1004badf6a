# f44: a load of Parquet lost a renamed column

**How it showed.** `COPY t FROM` a folder with `(id, amount)` and `(id, net)` stored NULL for the second file's amount.

**Fix.** The rule of CSV: a file may lack columns or have others, but not both (22P04). It holds inside structs too. A load now reads
every footer, where it read a sample of 4,096, since its mistake would last. An external table still allows such a file: it grows
the new column, and the files remain.

**Test.** `test_f44_…` in `tests/lake/test_renamed_columns.py`.

**Cost.** A load of more than 4,096 files reads each footer once more, on the coordinator.

**Second try.** Two faults were found in folders' names, and fixed. A load from `DAY=1/` into `day` was refused if the file had a column more, since the footer kept the folder's spelling. And `date=2/` beside `day=1/` still stored NULL for the day. A folder that is no column counts as a renaming only of a column that other files have in folders, so that `batch=1/` does not forbid a file to lack a column.
