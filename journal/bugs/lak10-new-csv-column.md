# lak10: a new column of CSV files never joined its table

**Found by.** An independent test of files, buckets and Iceberg.

**How it showed.** `SELECT *` left out `depot`, which a new file had.

**Cause.** Only tables of Parquet grew.

**Fix.** A statement that could show a new column has the headers of new files read, and those that add one surveyed. The catalog is changed as for Parquet.
A new level of folders still adds no column, since a table does not record whether `PARTITIONED BY` left levels out on purpose.

**Cost.** Each coordinator reads each file's first block once for that.

**Test.** `test_lak10_…` in `tests/lake/test_csv.py`.

**Second try.** It found lak20.
