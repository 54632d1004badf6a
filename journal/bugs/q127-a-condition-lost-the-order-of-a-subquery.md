# q127: a correlated or volatile condition lost the order of a sorted subquery

**How it showed.** With a view `newest` that ends in `ORDER BY`, `(SELECT id FROM newest WHERE k = c.k LIMIT 1)` was any row. So was
`… WHERE random() < 0.5 LIMIT 1`, and a limit over another that the statement has twice. `array_agg` of a volatile value had no order.
A user who may only read the view lost its order with any condition that can fail, since that stays above the view.

**Found by** a tester of the engine's core.

**Cause.** [q64](q64-sorted-subquery-past-a-join.md) listed the nodes that move rows, and trusted every other condition to be pushed below the sort.

**Fix.** Only a projection that reads no other query is trusted. Past anything else the keys are carried up and sorted by. The sort below is
then dropped, so a condition that was pushed down gives the plan that it gave before.

**Test.** `test_q127_…` in `tests/bugs/test_statements.py`.

**Cost.** The rows of a limit are sorted once more, if a condition or another limit reads them.

**Left as it is.** The tester also saw that a series of 300,000 rows comes in no order. A window now sorts it. A limit would have to read
all of it, and `string_agg` would need several times the memory, so they do not. [q63](q63-order-of-items.md) left that too, and no document promises that order.

**Second try.** Correlated and volatile conditions, nested limits and windows over series held. Two more costs showed. A window without an order
sorts a series even under a `LIMIT`, so three rows of 300 million took over 8 s instead of 1.4 s. And `array_agg` of a volatile value over 100,000
keys of 1.3 kB is 53200 on 192 MiB, as that of any other value is. It had come in no order.

**Still open:** [c48](c48-aggregates-of-a-sorted-subquery.md).
