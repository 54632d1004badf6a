# q1: one row of `INSERT … VALUES` changed another

**How it showed.** Beside `(0.5::real)`, 1234567.89 was stored as 1234570.00. The same was found as s15.

**Cause.** Only literals were cast to their column. Other cells first met in a common type.

**Fix.** `Insertion::convert_all` checks and converts each cell of the plan by itself, before typing.

**Test.** `test_q1_…` in `tests/bugs/test_sql.py`, and `test_s15_…` in `test_storage.py`.

**Cost.** None.

**Second try.** Reordered columns with `DEFAULT`, floats, dates, arrays and `jsonb` in one column, and `VALUES` with
`ORDER BY` and `LIMIT`, were stored as in PostgreSQL.

**Second try.** Floats, quotients, long constants and quoted numbers were mixed in the rows of `numeric`, `bigint`, `integer` and `text` columns. All were stored as in PostgreSQL.

**Second try.** Reals, doubles, quotients and quoted numbers were mixed in the rows of seven types of number and of their arrays. All were stored as in PostgreSQL, also through `UNION ALL` and a subquery.
