# q8: different expressions were taken for one

**How it showed.** Two `unnest`s that differed in a cast or in brackets gave the same values, and two such sums were
42702.

**Cause.** DataFusion identifies an expression by a name that shows no cast, bracket or subquery.

**Fix.** Expressions are compared as trees in [the binder](../binder.md). One whose name is taken gets a numbered one.

**Test.** `test_q8_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Aggregates, windows and group keys that differ only in a cast, brackets, a filter, an order or a
subquery stayed apart.
