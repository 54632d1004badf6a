# q10: `generate_series` inside an expression was an array

**How it showed.** `generate_series(1, 3)::text` was one row.

**Cause.** Only a call that was a whole item was unnested.

**Fix.** Every call in a select list, `DISTINCT ON`, `GROUP BY` or `ORDER BY` yields rows, unless it is the array that a
subscript, `ANY` or a function of arrays takes.

**Test.** `test_q10_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Series under arithmetic and casts, nested, grouped, and in `IN` and `ARRAY(…)` held. One in `INSERT …
VALUES` is refused (q60).

**Review of a changed test.** The fuzzer of statements drew `generate_series(1, 2) + x`, and now adds `coalesce(x, 0)`. The reason holds:
where PostgreSQL can fold `x` to NULL, it drops the series and yields one row. Of 738 statements in the old form, from seed 3000 on, only
that of seed 3077 had other rows. But the new form is looser, since it never adds a NULL of a column. A test in
`tests/bugs/test_statements.py` now does that, and `docs/dialect.md` lists the difference.
