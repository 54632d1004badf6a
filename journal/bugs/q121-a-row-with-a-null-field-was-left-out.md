# q121: percentiles and `mode` left out a row with a NULL field

**How it showed.** `percentile_disc(1) WITHIN GROUP (ORDER BY ROW(a, b))` passed over each row in which `a` or `b` was NULL, and
`num_nulls(ROW(NULL))` was 1.

**Found by** its fixer, while comparing calls on rows with PostgreSQL for q112.

**Cause.** They were spelled with `IS NULL` and `IS NOT NULL`, which look at the fields of a row.

**Fix.** They are spelled with `IS DISTINCT FROM NULL`. As in PostgreSQL, that is now a plain test of the value, of any type.

**Test.** `test_q121_…` in `tests/bugs/test_statements.py`.

**Second try.** `mode`, percentiles, `num_nulls` and `IS DISTINCT FROM NULL` held for 37 kinds of value, and for random rows.
