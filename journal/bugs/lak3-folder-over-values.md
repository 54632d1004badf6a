# lak3: a folder's name replaced the values that a file had

**Found by.** An independent test of files, buckets and Iceberg.

**How it showed.** `date=2026-03-01/a.parquet` had 09:30 and 17:05 in `date`, and both were read as midnight. `month=03` over a `month` of 3 was refused.

**Cause.** A partition column was never read from a file, and the two were never compared.

**Fix.** Folders that name only the hour, day, month or year of a time are no partitions of it, and the column is read from the files.
Otherwise `scan/partition.rs` compares the two, in the file's type or the table's, and a difference is 42809. Bounds decide if they can, in the
coordinator too. If they cannot, the values are read and compared. Letting every file win was rejected: a filter rules folders out by their
names, so answers would depend on the filter.

**Cost.** A partition column is decoded if its file has it without bounds, or as floats. A folder that a filter rules out is still not opened,
so a contradiction that arrives there is found by the first query that reads it.

**Test.** `test_lak3_…` in `tests/lake/test_writers.py`.
