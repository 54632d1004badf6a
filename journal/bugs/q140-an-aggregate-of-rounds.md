# q140: an aggregate or a window mixed the rounds of a recursion, and the slices of a series

**How it showed.** `string_agg` over a recursion from a table that counts to 12 gave `1,5,10,11,12,2,…`. A series of 300,000 was mixed too.

**Cause.** Rounds and slices commit in any order, and only a sorted subquery handed its keys to an aggregate.

**Fix and cost.** [So do these now.](../unasked-order.md)

**Tests.** `tests/test_row_order.py`, and `Orders` in `tests/fuzz/statements.py`.

**Second try,** by a tester, with [a33](a33-a-subquery-beside-a-recursion.md). It held through joins, `FILTER`, `ROLLUP`, `mode` and nested limits, and while workers were killed. The rows differed from PostgreSQL's only where its own plan had lost the order.
