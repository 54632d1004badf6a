# Files as other programs write them

The Parquet reader was known to fail when it skipped some 32-bit differences. Nearly all of our test
files came from DuckDB's and pyarrow's defaults, so we wrote the same 6,000 rows of 23 columns in ten
more ways, forged a few footers, and asked each the same questions: `tests/test_other_writers.py`.

| Found | Effect | Cause |
|---|---|---|
| `INT96`, as Spark and Hive write it | **Wrong values** before 1678 and after 2262, so for `9999-12-31` | It was read in nanoseconds, which wrap around. |
| The format's first bounds, on strings, decimals and unsigned numbers | **Missing rows** | They compare bytes as signed, and the library hands them over like any others. |
| NaN as a row group's least value | **Missing rows** | To SQL it is the greatest. |
| Equal 32-bit differences whose sum passes 2³¹ | `XX001`, only when rows are skipped | The library multiplies, and refuses to wrap. It never gave a wrong value. |
| 32-bit differences from DuckDB's `PARQUET_VERSION v2` | `XX001` on any read | DuckDB works them out in 64 bits. |
| `TIME` in milliseconds against microseconds | `42804` | No common type. |

The other encodings, both page versions, five codecs, decimals of five widths, nested columns, the wrong
zero as a bound, long strings and empty row groups were right already.

Decimals from Arrow's C++ writer before version 4 have bounds that its maintainers call wrong, so they
are ignored too. We had no such file, and that case has no test.

## The differences

| Option | Why not, or why |
|---|---|
| Never skip in such a column | A slice at the end of a row group would decode all of it, and DuckDB's files would still fail. |
| Skip only if the bounds are less than 2³¹ apart | Safe, and the same two faults for every column of hashes. |
| Give the faulty runs a width of one bit | Written first, and never committed. It needs no decoding. The test then showed DuckDB's files, which it cannot mend. |
| **Walk a page's headers, and rewrite it as a plain one if the library would fail** | One cure for both. Other pages go through untouched. |

## New columns

A folder's columns were fixed when its table was made. Someone who is told that files may add columns
expects to select them.

| Option | Why not, or why |
|---|---|
| List the files before planning | Partitions could no longer be pruned before they are listed. |
| Look in the background | The first query would fail, or not, by the clock. |
| **Note columns when a listing reads new footers, look when a name is unknown, and plan again** | A query that meets no new column pays nothing. A misspelt name pays for a listing. |
