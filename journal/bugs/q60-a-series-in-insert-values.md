# q60: `generate_series` in `INSERT … VALUES` was an array

**How it showed.** `INSERT INTO t VALUES (generate_series(1, 3))` was 42804 for an `int` column. PostgreSQL inserts three
rows. Any other `VALUES` gave an array, where PostgreSQL refuses.

**Cause.** `VALUES` was not among the places where q10 made a call yield rows.

**Fix.** The single row of an `INSERT` is a select list if it has such a call. Elsewhere in `VALUES` the call is 0A000.

**Test.** `test_q60_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** A series beside `DEFAULT`, two calls in one row, dates and `regexp_split_to_table` held. `VALUES` in brackets was
q93.
