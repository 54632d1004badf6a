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

**The remainder, in CSV.** The second try of lak11 saw a file's `south` win over its folder's `k=north` in silence. `csv/folders.rs` now compares
each field of a column that a query uses, in tables and in loads, and a difference is 42809 with its line. CSV has no types, so the two agree if they are equal
in the column's type or in that of either text. A folder that is no value of the column, as `kg=heavy`, or only a period of it, is not compared.

**Its cost.** One comparison of texts for each row of such a column. Folders that only share a name with a field, as a day of delivery may with a day of sale,
were read before and are refused now. The hint says how to read them.

**Test.** `test_lak3_…` in `tests/lake/test_writers.py` and `test_csv.py`.

**Second try.** Parquet held for 516 data sets of seven writers.

The check of CSV refused ordinary layouts: `k=New+York`, `k=us` over `US`, `k=03` over `March`, `k=202603` over `2026-03`, and `k=NA` with that word for NULL.
It also let `2026-01-03` pass under `2026-03-01`. The field is what is read, and no filter goes by its folder, so leniency cannot make answers depend on the plan.
Now two texts agree if they have the same letters and digits, or both say that there is no value, or the field has the numbers of the folder's period: in order, if both begin with the year.
So `A+` passes under `k=A-`, and `01/03/2026` under `2026-01-03`.
