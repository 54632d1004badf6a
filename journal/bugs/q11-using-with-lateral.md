# q11: `USING` with `LATERAL` showed the wrong side's column

**How it showed.** The shared column was NULL in the rows without a match.

**Cause.** Those joins were left to DataFusion, which shows the column whose table sorts first.

**Fix.** All joins go through [the binder](../binder.md), where the shared column is an entry of the scope.

**Test.** `test_q11_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Outer, natural, chained and `LATERAL` joins showed the right shared column, also of different types.
Grouping by a side can be refused (q58).
