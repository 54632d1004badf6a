# q89: a `numeric` column that `CREATE TABLE AS` made with `EXCEPT` or `INTERSECT` rounds (open)

**How it shows.** After `CREATE TABLE w AS SELECT id FROM t EXCEPT SELECT 0.5`, an `INSERT` of 0.75 stores 0.8. With `UNION` it stores
0.75, as PostgreSQL does with all three. The fuzzer of statements found it with seed 46394.

**Cause, not confirmed.** These two are joins in the plan, so the column may pass for a copy of the left side's, which keeps its scale.

**Tried.** Nothing yet.

**Test.** `test_q89_…` in `tests/bugs/test_statements.py`.
