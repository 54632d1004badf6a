# q101: a `numeric` column of an external table had 20 decimals

**How it showed.** Declared over a file, it read 1e-30 as 0 and 0.50 as 0.5, and failed for 1e30.

**Cause.** The column was given the type that stands for a plain `numeric` while a statement is planned.

**Fix.** It is a plain `numeric`, as in a stored table. A table that was declared earlier keeps its type until it is created again, and so
does a partition column, whose values are the names of folders.

**Test.** `test_q101_…` in `tests/test_plain_numerics.py`.

**Cost.** Such a column is slower, and no scan skips by it. `numeric(p, s)` avoids both.
