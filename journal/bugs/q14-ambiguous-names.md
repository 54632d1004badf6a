# q14: an ambiguous name was answered by a guess

**How it showed.** `SELECT b FROM (SELECT * FROM t JOIN u …) z` read `t.b`.

**Cause.** The second `b` was renamed, and so hidden. `ORDER BY` ranked the items of one name.

**Fix.** A scope of [the binder](../binder.md) has each column under its written name, and two of them are 42702.

**Test.** `test_q14_…` in `tests/bugs/test_sql.py`. A case of `tests/sql/columns.sql` asserted the ranking, and now
asserts the error.

**Cost.** `SELECT t::date, t … ORDER BY t` is refused, as in PostgreSQL.

**Second try.** Repeated names in derived tables, `WITH` lists and `ORDER BY` were answered or refused as in PostgreSQL.
