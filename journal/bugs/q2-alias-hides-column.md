# q2: an alias hid a column inside `ORDER BY` and `HAVING`

**How it showed.** `SELECT b AS a … ORDER BY coalesce(a, 0)` sorted by `b`.

**Cause.** DataFusion prefers the output, and we renamed an alias only in some cases.

**Fix.** In [the binder](../binder.md) a name is an item first only as a whole key. Inside an expression it is an item
only if no scope has such a column.

**Test.** `test_q2_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Aliases that hide a column in aggregates, windows, `HAVING`, `ORDER BY` and grouping sets gave the
answers of PostgreSQL.
