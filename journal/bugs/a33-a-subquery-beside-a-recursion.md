# a33: with a subquery, a `LIMIT` of a recursive query can skip early rounds

**How it shows.** `… SELECT n FROM r WHERE n >= (SELECT min(id) FROM st) LIMIT 10` gave other rows than 1 to 10 in 27 runs of 80. A subquery in the
select list loses the order too. SQL allows that, but [the docs](../../docs/dialect.md) promise the rounds in order.

**Found by** a tester, in the second try at [a32](a32-a-limit-skipped-early-rounds.md). It was so before that fix.

**Cause.** The subquery is a join, at which `order_rounds` in `planner/src/translate.rs` stopped.

**Fix and cost.** [The number of the round is carried as a key.](../unasked-order.md)

**Tests.** `test_a33_…` in `tests/bugs/test_remainders.py`, and `tests/test_row_order.py`.

**Second try,** by a tester. 166 statements beside PostgreSQL and the earlier program found no wrong order where the docs promise one. 1,141 endless recursions with a join and a `LIMIT` were all right while workers were killed 18 times.
But the new sort had made three kinds of query fail or hang:

- `SELECT 10 / (9 - n), (SELECT …) FROM generate_series(1, 20) n LIMIT 3` divided by zero. The limit now goes below a select list that has a subquery. That also ends an endless recursion beside a correlated subquery, which never ended before.
- `SELECT g, generate_series(1, g) FROM generate_series(1, 30000) g LIMIT 4` made 450 million rows. A series of up to 100,000 is one slice, and is no longer sorted unless it is joined.
- A condition meets every row of a series of 100,000 to a million, under any `LIMIT`. **This is left:** without the sort, the rows came from any slice. Since [n7](n7-the-order-of-a-long-series.md) each slice ends at the limit, but a later one can still fail first.

`tests/test_early_limits.py` has all three. An endless recursion on workers under a window still does not end, as before, nor did one that was left-joined to a table of 200,000 rows within four seconds.

**Fix, of the condition.** Over a series, a condition that can fail now keeps a failing row [with its error](../deferred-errors.md), and only the rows that the limit takes or skips raise it. That is the mechanism of a limit in a hiding view.
It also mends short series, where the next item of the same batch failed. To run such a series as one slice was considered, and would not have.
The first build spared errors under any `ORDER BY`, where PostgreSQL raises them. Now the order must be the series' own.

**Cost.** Such a query sorts the rows that it takes once more. Under `LIMIT 0` the first row is still tested.

**Tests.** `test_a33_…` in `tests/test_early_limits.py`. Nobody but its fixer has tried to break it yet.
