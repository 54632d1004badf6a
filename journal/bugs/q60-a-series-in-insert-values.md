# q60: `generate_series` in `INSERT … VALUES` is an array (open)

**How it showed.** `INSERT INTO t VALUES (generate_series(1, 3))` is 42804 for an `int` column. PostgreSQL inserts three
rows.

**Cause.** `VALUES` is not among the places where q10 made a call yield rows.

**Fix.** None. It was found in a second try at q10, and no fix was tried.

**Test.** `test_q60_…` in `tests/bugs/test_sql.py`, expected to fail.
