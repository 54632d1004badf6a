# sql20: `LATERAL (VALUES (b), (1), (2))` lost its order in an aggregate

**Found by** an independent test of SQL and the clients, as a lead.

**How it showed.** `array_agg(x)` gave `{1,30,2}` for `{30,1,2}`.

**Cause.** Beside a table, only unnested items kept an order. `VALUES` that read columns are a union of single rows.

**Fix.** They count as a row's items, like those of [sql9](sql9-the-items-of-a-column.md).

**Cost.** The same keys. As through any join, rows that go straight to the client are not sorted.

**Test.** `test_sql20_…` in `tests/test_row_order.py`.

**Second try.** It held in an independent test of these fixes.
