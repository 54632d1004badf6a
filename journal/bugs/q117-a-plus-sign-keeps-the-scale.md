# q117: `+price` kept its scale in `CREATE TABLE AS`

**How it showed.** The new column was a `numeric(10, 2)` like `price`, so a later 100.125 was stored as 100.13. In PostgreSQL it is
a plain `numeric`, and keeps every digit.

**Found by** a reading of the differences that `docs/dialect.md` admitted. Its fixer then held some 1,000 `CREATE TABLE AS` against PostgreSQL,
over ten declared types. One more shape rounded where PostgreSQL does not: a `USING` of two columns with one Arrow type, of which only
one had a declared precision.

**Cause.** DataFusion's planner drops a `+`, so the result passed for a copy. The shared column of `USING` was judged by one side.

**Fix.** A `+` leaves a mark in the plan as written. A shared column has what both keys agree on, as the branches of a `CASE` do.
A copy through `nullif`, a subscript or an outer reference now keeps its scale, as in PostgreSQL.

**Left.** A copy through `ARRAY(SELECT …)`, a recursive query or a choice that a constant decides is a plain `numeric`, where
PostgreSQL keeps the scale. That stores every digit that it is given.

**Test.** `test_q117_…` in `tests/bugs/test_numerics.py`.

**Cost.** None.

**Second try.** A tester found that `t.price` was now taken for the shared column of `USING (price)`, and lost its scale. Where the two sides
state different modifiers, the shared column is now one of its own.

**Another try,** by a tester. About 650 statements over `USING` of times and numbers of unlike precisions, with grouping and `CREATE TABLE AS`, held but for grouping sets: the shared column of a `timestamp` and a `timestamp(0)` is now another key than the left column, and is the same in PostgreSQL. That is q139.

**Since [one declared type](../declared-types.md),** a copy through a recursive query keeps its scale too, and the mark on the equality of `USING` is gone.

**Since then,** a copy through `ARRAY(SELECT …)` keeps its scale too (`tests/bugs/test_kept_values.py`).
