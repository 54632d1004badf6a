# q43: `VALUES` that read a column were rounded

**How it showed.** `LATERAL (VALUES (n / 3), (0))` gave 0.833333.

**Cause.** DataFusion cast the cells to a type of its own choice, and only constant `VALUES` had those casts taken off.

**Fix.** No cast is added now by [the binder](../binder.md), so typing alone gives a column its type.

**Test.** `test_q43_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Cells that mix integers, numerics, NULL, quoted constants, dates and timestamps held in `LATERAL` and in
a subquery.

**Second try.** Cells of five types of number in `LATERAL (VALUES …)` had PostgreSQL's values and types. Arithmetic on a column of an average and a `bigint` was refused (q102).
