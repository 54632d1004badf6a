# sql15: a subquery shuffled the items of `FROM t, unnest(t.a)`

**Found by** an independent test of SQL and the clients.

**How it showed.** With a subquery in the select list, `LIMIT 1` did not give the first item.

**Cause.** Such a join gave its keys only to an aggregate or a window.

**Fix.** It also gives them to the client and to a limit, if a subquery lies between.

**Cost.** Such a query is sorted.

**Test.** `test_sql15_…` in `tests/bugs/test_items_and_parameters.py`.

**Second try.** It held in an independent test of these fixes.
