# q64: a sorted subquery lost its order past a subquery or `unnest`

**How it showed.** `SELECT id, (SELECT …) FROM (… ORDER BY id DESC) z LIMIT 2` gave ids 1 and 2 for 6 and 5. So with `IN
(SELECT …)`, `count(*) OVER ()` and `unnest`. `array_agg((SELECT …))` used the table's order.

**Cause.** q18 carried the keys only to aggregates and windows that read a column, and not through `unnest`.

**Fix.** The keys pass `unnest`. A limit and the result sort by them again, if something on the way would move the rows.

**Test.** `test_q64_…` in `tests/bugs/test_statements.py`.

**Cost.** The sort is made above the join and not dropped.

**Second try.** `EXISTS`, `NOT IN`, a window and `OFFSET` over a sorted subquery, `WITH` query or view held. Two carried keys
could have one name: q105.
