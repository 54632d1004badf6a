# sql4: `VALUES`, an array or a series lost its order in a query that is computed once

**Found by** an independent test of an analyst's SQL.

**How it showed.** `LIMIT 2` of materialized `VALUES` beside a subquery took other rows, and a materialized series was misnumbered.

**Cause.** Such a query was asked for its keys as if nothing would move its rows.

**Fix.** It is asked for all that an aggregate would get.

**Cost.** A client or a limit that reads it directly waits for a sort.

**Tests.** `test_sql4_…` in `tests/test_implied_order.py`.
