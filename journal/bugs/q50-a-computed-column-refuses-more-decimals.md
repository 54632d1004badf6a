# q50: a column that `CREATE TABLE AS` computed refused more decimals

**How it showed.** After `AS SELECT 0.0`, inserting 0.75 was 22003. Inside an array or a struct it was rounded.

**Cause.** The column had the scale of the expression that first filled it.

**Fix.** It is a plain `numeric` ([q31](q31-tiny-numerics.md)), also inside arrays and structs. A column that is copied or cast keeps its type.

**Test.** `test_q50_…` in `tests/bugs/test_sql.py`, and the stored columns of `tests/sql/plain_numerics.txt`.

**Cost.** Such a column is slower, and no scan skips by it. A cast to `numeric(p, s)` in the query avoids both.
A computed column of an earlier version keeps its scale, unless that was a quotient's. `CREATE OR REPLACE TABLE … AS SELECT x::numeric …` frees it.

**Second try.** Computed columns of sums, fields of times, series and recursion took any number of decimals. Those of `EXCEPT` did not (q89).
