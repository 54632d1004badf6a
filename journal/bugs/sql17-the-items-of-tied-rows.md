# sql17: the items of tied rows were interleaved

**Found by** an independent test of SQL and the clients.

**How it showed.** `string_agg` over the stops of two trips of one day began with both first stops.

**Cause.** Rows got an id only if they had no keys at all.

**Fix.** They get one too where keys can tie: after a sort, a recursion or a join.

**Cost.** One more `bigint` key.

**Test.** `test_sql17_…` in `tests/bugs/test_items_and_parameters.py`.

**Second try.** It held in an independent test of these fixes.
