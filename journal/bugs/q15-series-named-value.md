# q15: a column called `value` took the name from a series

**How it showed.** `generate_series(1, 3) g` had no column `g`, or read an enclosing query's.

**Cause.** The column kept the name `value` if the statement had that name anywhere.

**Fix.** The alias always names it. Only a statement that then has an unknown column is planned again with `value`, so
older queries and views still run.

**Test.** `test_q15_…` in `tests/bugs/test_sql.py`.

**Cost.** `SELECT * FROM generate_series(1, 3) g` calls its column `g`.

**Second try.** A series with and without an alias, and beside a column `value`, held. In a subquery a bare `value` is
now that of an enclosing query which has one, as in PostgreSQL.
