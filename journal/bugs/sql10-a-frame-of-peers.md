# sql10: a `RANGE` frame did not see the order of a sorted subquery

**Found by** an independent test of an analyst's SQL.

**How it showed.** `first_value` and `last_value` over the whole range gave the ends of the table.

**Cause.** Only frames of `ROWS` were given an order, and the planner gives a `RANGE` a constant key.

**Fix.** Under constant keys all rows are peers. So the keys are dropped, and a frame of peers becomes the whole partition in `ROWS`.

**Cost.** None.

**Tests.** `test_sql10_…` in `tests/test_implied_order.py`.
