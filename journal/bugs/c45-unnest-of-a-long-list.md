# c45: `FROM t, unnest(a)` took the square of the list's length

**How it showed.** One row with 50,000 integers failed with 53200 on 4 GiB: "an allocation of 18.6 GiB was refused".

**Found by** a tester of the joins, plans and budgets.

**Cause.** Two. A `LATERAL` item was computed for the distinct lists and joined back on them, so each item carried its whole list.
And DataFusion's operator makes all rows of one list in one batch.

**Fix.** An item that only takes lists apart is applied to the outer rows themselves (`dialect/src/subquery/items.rs`). Deferred
errors pass an `unnest` as they passed that join. The operator is now our own, and ends a batch anywhere.

**Tests.** `test_c45_…` in `tests/bugs/test_budgets.py`.

**Cost.** Equal lists of many rows are taken apart once for each row. A query that reads the list beside its items, and a `LEFT JOIN`
with a condition or computed columns, still copy it for each item, but a batch at a time.
