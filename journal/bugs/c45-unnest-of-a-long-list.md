# c45: `FROM t, unnest(a)` took the square of the list's length

**How it showed.** One row with 50,000 integers failed with 53200 on 4 GiB: "an allocation of 18.6 GiB was refused".

**Found by** a tester of the joins, plans and budgets.

**Cause.** Two. A `LATERAL` item was computed for the distinct lists and joined back on them, so each item carried its whole list.
And DataFusion's operator makes all rows of one list in one batch.

**Fix.** An item that only takes lists apart, and that no other join follows, is applied to the outer rows themselves (`dialect/src/subquery/items.rs`). Deferred
errors pass an `unnest` as they passed that join. The operator is now our own, and ends a batch anywhere.

**Tests.** `test_c45_…` in `tests/bugs/test_budgets.py`.

**Cost.** Equal lists of many rows are taken apart once for each row. A query that reads the list beside its items, one with a later join or subquery, and a `LEFT JOIN`
with a condition or computed columns, still copy it for each item, but a batch at a time.

**Second try.** A tester found that the fix, which then took every such item, raised the errors of rows that a later join or an `IN` drops:
`FROM docs, jsonb_array_elements(j) WHERE id IN (SELECT …)`. Joins can be put in any order, and an `unnest` cannot. So an item
that another join follows is a join again.
Its other statements, about 1,400 over 35 kinds of item, with recursion, volatile lists and views that hide rows, had no wrong row and
showed no hidden one.

**A test that it changed.** `test_a_function_that_would_pass_the_budget_fails_alone` had this bug among its three statements that the allocator
must refuse. That one now answers, so a `string_agg` of 3 GB has its place.
Someone who did not write that change reviewed it. The old statement had to go, since 30000 is its right answer, and the assertions are the same. But the new
one was less strict: the pool refused it before the allocator had to. Its separator now has 1,000,000 bytes and not 100,000, which makes 30 GB. The allocator
refuses that, so the test is as strict as it was.

**Still open:** [c49](c49-a-subquery-that-unnests.md).

**Another try,** by a tester. About 300 statements, seven kinds of item that can fail under joins, subqueries, views, set operations, windows and recursions, showed no wrong row and no error that the program before the fix lacks. As before it, a dropped row still raises its error under `LIMIT 0`, and under a `HAVING` that compares the key with a subquery.
