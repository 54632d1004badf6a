# sql14: a second reader of a column's items was refused

**Found by** an independent test of SQL and the clients.

**How it showed.** A window over `FROM t, unnest(t.a)` below an aggregate or a materialized query was 42702.

**Cause.** The fix of sql9 added a row id of the same name for each reader.

**Fix.** A later reader takes the id that is there.

**Cost.** None.

**Test.** `test_sql14_…` in `tests/bugs/test_items_and_parameters.py`.

**Second try.** It held in an independent test of these fixes.
