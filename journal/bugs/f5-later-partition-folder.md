# f5: a partition folder that came later gave NULL

**How it showed.** A file under a new `year=2026/` lacked the column `year`, and was read with NULL.

**Cause.** Only the partitions that were found at `CREATE` counted.

**Fix.** A folder that names any column of the table gives its value to the files that lack it, in Parquet and
in CSV. A file that has the column keeps its own, since the catalog does not say what `PARTITIONED BY` left
out. The program now marks the true partition columns.

**Test.** `test_f5_…` in `tests/bugs/`.

**Cost.** Protocol: a partition column has a note in the query's program.

**Second try.** Late folders of three levels, with a date, an escaped text and Hive's NULL, gave the right
values. A folder `DAY=1` did not name the column `day`, which is f31.

**Third try.** Late folders beside declared columns, under `IS NULL`, with a column that grew later, and in CSV. A
column of type `null` ignored its folder (f39).
