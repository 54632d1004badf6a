# con7: a write's open page said "finished" after its rollback

**Found by** an independent test of the console, in a browser.

**How it showed.** `system.queries` said `failed`, and a page opened later was right.

**Cause.** The page stopped polling at a query's end. But a write can be rolled back, an end denied, and an export published late.

**Fix.** It never stops.

**Cost.** One request every 2 s for each visible page of an ended query.

**Tests.** `test_con7_…` in `tests/bugs/test_console_reports.py`.

**Second try.** An independent test of the clients only reran these tests, which passed.
