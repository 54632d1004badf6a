# sql13: an ungrouped column of a subquery split the groups

**Found by** an independent test of an analyst's SQL.

**How it showed.** Above an `unnest` of a grouped subquery, `GROUP BY depot` gave several rows for a depot, where PostgreSQL has 42803.

**Cause.** DataFusion's functional dependencies carry a subquery's key through `unnest`.

**Fix.** They are no longer asked. Only a stored table's key decides other columns, as in PostgreSQL and in the docs.

**Cost.** A query or a view that relied on a subquery's key is now refused, until it lists the column.

**Tests.** `test_sql13_…` in `tests/bugs/test_rewrites.py`.
