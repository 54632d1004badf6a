# f31: a partition folder in capitals gave NULL

**How it showed.** A table had the column `day`. A file without it came later under `DAY=2/`, and its rows had NULL
there. With both spellings at `CREATE`, the table had two columns that were each half NULL.

**Cause.** A folder gave its value only to the column of just its name.

**Fix.** Failing that, it names the one column that differs only in capitals, as in Hive and Spark. `CREATE` and
`COPY … FROM` give such folders one spelling. Two names stay apart if both have a value for one file.

**Test.** `test_f31_…` in `tests/bugs/test_limits.py` and `test_files.py`.

**Cost.** A new table over `day=1` and `DAY=2` has one column, not two. Earlier tables keep theirs.

**Second try.** Three spellings in one table with a filter on the column, and capitals beyond ASCII, gave the right
rows.
