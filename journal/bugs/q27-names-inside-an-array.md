# q27: `ARRAY[…]` saw no outer column and no `WITH` query

**How it showed.** It was 42703 or 42P01. The same was found as x16.

**Cause.** DataFusion plans the items of an array in an empty context.

**Fix.** Names and subqueries are resolved by [the binder](../binder.md) before DataFusion sees the expression.

**Test.** `test_q27_…` in `tests/bugs/test_sql.py`. And `test_x16_…` in `test_security.py`.

**Cost.** None.

**Second try.** Outer columns and `WITH` queries in nested arrays, rows, subscripts, slices, `ANY` and `WITH ORDINALITY`
held.
