# q3: `DISTINCT ON` lost its order beside a subquery

**How it showed.** `ORDER BY id DESC LIMIT 2` gave ids 1 and 2.

**Cause.** The select list was computed above the sort, and its subquery became a join there.

**Fix.** In [the binder](../binder.md) the select list comes first, then the choice of rows, then the sort.

**Test.** `test_q3_…` in `tests/bugs/test_sql.py`.

**Cost.** The select list is computed for all rows, as in PostgreSQL, and not only for those that are kept. Not timed.

**Second try.** `DISTINCT ON` beside subqueries, aggregates and windows held. Beside `unnest` it loses rows (q59).
