# sql2: `s.stops[2]` was called `s`

**Found by** an independent test of an analyst's SQL.

**How it showed.** `ORDER BY stops` then sorted by the whole array, and `DISTINCT ON` kept too many rows.

**Cause.** The name was taken from the root of the chain of accesses, which is the table.

**Fix.** It is the last name after a dot. `OVERLAPS`, `float(24)` and `timestamp(3) with time zone` got PostgreSQL's names too.

**Cost.** Such columns have other names in results and in new tables. [Stored views are upgraded.](../rereading-stored-views.md)

**Tests.** `test_sql2_…` in `tests/bugs/test_rewrites.py`.
