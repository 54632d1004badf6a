# q10: `generate_series` inside an expression was an array

**How it showed.** `generate_series(1, 3)::text` was one row.

**Cause.** Only a call that was a whole item was unnested.

**Fix.** Every call in a select list, `DISTINCT ON`, `GROUP BY` or `ORDER BY` yields rows, unless it is the array that a
subscript, `ANY` or a function of arrays takes.

**Test.** `test_q10_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Series under arithmetic and casts, nested, grouped, and in `IN` and `ARRAY(…)` held. One in `INSERT …
VALUES` is refused (q60).
