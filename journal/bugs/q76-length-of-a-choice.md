# q76: `CREATE TABLE AS` dropped the length of a choice or a subquery

**How it showed.** In a second try at q38: a column made by `coalesce(v, v)`, `CASE`, a scalar subquery or `FULL JOIN … USING`
of a `varchar(4)` took a longer text. PostgreSQL says 22001.

**Cause.** Only columns and casts were followed.

**Fix.** A choice has the length or the scale that all of its values agree on, and a subquery that of its item.

**Test.** `test_q76_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** `least`, `DISTINCT` and a materialized query that is read twice kept their lengths and scales. A `USING` of two
scales and a computed timestamp rounded: q106.
