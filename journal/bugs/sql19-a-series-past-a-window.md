# sql19: a series lost its order past a window of all rows

**Found by** an independent test of SQL and the clients, as a lead.

**How it showed.** `SELECT g, count(*) OVER () FROM generate_series(1, 900000) g WHERE g % 100000 = 0` came in the order of its slices' ends. Of three million, a `LIMIT` took other rows.

**Cause.** A window gathers its rows, but counted as keeping a series in order.

**Fix.** It counts as a join does, and the rows are sorted again above it. So they are for a series of any length, since the window has waited for all of it.

**Cost.** That sort, also for `VALUES` and an array's items.

**Test.** `test_sql19_…` in `tests/test_row_order.py`.

**Second try.** It held in an independent test of these fixes.
