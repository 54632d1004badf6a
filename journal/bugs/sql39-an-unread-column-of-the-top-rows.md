# sql39: an unread column of a view failed a query with a subquery under `ORDER BY … LIMIT`

**Found by** an independent test, in the second try at [sql28](sql28-a-subquery-below-a-sorted-limit.md), whose fix made it.

**How it showed.** `SELECT id, (SELECT count(*) FROM f WHERE f.id < v.id) FROM v ORDER BY id LIMIT 3` was 22P02 for a cast in `v` that nothing read.

**Cause.** The limit now lay over the whole input of the select list. Rows that can vary and are read twice are computed once, with all their columns.

**Fix.** Only the columns that the select list reads go below the sort.

**Tests.** `test_sql39_…` in `tests/bugs/test_needless_errors.py`.

**Cost.** None.

**Second try.** None yet.
