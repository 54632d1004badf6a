# a33: with a subquery, a `LIMIT` of a recursive query can skip early rounds

**How it shows.** `… SELECT n FROM r WHERE n >= (SELECT min(id) FROM st) LIMIT 10` gave other rows than 1 to 10 in 27 runs of 80. A subquery in the
select list loses the order too. SQL allows that, but [the docs](../../docs/dialect.md) promise the rounds in order.

**Found by** a tester, in the second try at [a32](a32-a-limit-skipped-early-rounds.md). It was so before that fix.

**Cause.** The subquery is a join, at which `order_rounds` in `planner/src/translate.rs` stopped.

**Fix and cost.** [The number of the round is carried as a key.](../unasked-order.md)

**Tests.** `test_a33_…` in `tests/bugs/test_remainders.py`, and `tests/test_row_order.py`.
