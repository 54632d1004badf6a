# q89: a `numeric` column that `CREATE TABLE AS` made with `EXCEPT` or `INTERSECT` rounded

**How it showed.** After `CREATE TABLE w AS SELECT id FROM t EXCEPT SELECT 0.5`, an `INSERT` of 0.75 stored 0.8. With `UNION` it stored
0.75, as PostgreSQL does with all three. The fuzzer of statements found it with seed 46394.

**Cause.** These two are joins in the plan, so the column passed for a copy of the left side's, and kept the scale in which both sides met.

**Fix.** As with `UNION`, the column keeps a scale or a length only if both sides declare the same. A column that `USING` shares between
numbers of two types rounded too, and so did the items of an array. Neither does now.

**Test.** `test_q89_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** `INTERSECT` of one scale, `EXCEPT ALL` with an integer, and either inside a subquery or a `UNION` held.
