# sql3: a sorted subquery lost its order under `row_number() OVER ()` and a subquery

**Found by** an independent test of an analyst's SQL.

**How it showed.** A `LIMIT 3` above them took other rows than the first three.

**Cause.** An implied order was known by the name of its key, and a key that is selected keeps its own name.

**Fix.** Nothing asks any more whether an order was implied. A window without partitions leaves ordered rows in its own order, as in PostgreSQL, and they are sorted again after a join.

**Cost.** One more sort in such a query.

**Tests.** `test_sql3_…` in `tests/test_implied_order.py`.
