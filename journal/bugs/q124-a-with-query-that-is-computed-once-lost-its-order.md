# q124: a sorted `WITH` query lost its order if it was computed once

**How it showed.** `WITH c AS (SELECT id, rank() OVER (…) FROM t ORDER BY amount DESC) SELECT (SELECT id FROM c LIMIT 1), (SELECT count(*) FROM c)`
gave the table's first row. Without the `rank()` it was right. So it was with `DISTINCT ON`, `array_agg` or `random()` in the query, and with
`MATERIALIZED` over a sorted view.

**Found by** a tester of the engine's core.

**Cause.** The one result of such a query is stored in no order. Its keys were not carried out of it, since a reader may not change its own copy.

**Fix.** Typing gives every copy the same keys as further columns, and puts a sort above each. To its readers it is then any sorted subquery.
That removed the rule for `MATERIALIZED` above a sort, and the search for keys that may add none.

**Test.** `test_q124_…` in `tests/bugs/test_statements.py`.

**Cost.** The keys are stored with the result, if a reader needs the order.

**Second try.** About 1,100 statements held: keys that are computed, random or can fail, several readers, and chains of 25 queries.
