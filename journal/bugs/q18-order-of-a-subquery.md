# q18: the order of a sorted subquery was dropped

**How it showed.** `array_agg`, `ARRAY((…))` and `row_number() OVER ()` used the table's order.

**Cause.** Only aggregates took over the keys, and only those that the subquery selected.

**Fix.** `typing/order.rs` carries all keys up as columns, for aggregates and windows. `ARRAY(SELECT …)` needs nothing
of its own any more.

**Test.** `test_q18_…` in `tests/bugs/test_sql.py`.

**Cost.** Such a window sorts again.

**Second try.** Some forty forms. The order was lost past subqueries and `unnest` ([q64](q64-sorted-subquery-past-a-join.md)), and that of an array's items too ([q63](q63-order-of-items.md)).
