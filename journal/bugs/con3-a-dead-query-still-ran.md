# con3: a query that died with its coordinator had running attempts and no costs

**Found by** an independent test of the console, in a browser.

**How it showed.** Its page said `failed`, with green attempts, and 0 ms of processor time above steps of 45 s.

**Cause.** Its last profile was one saved while it ran. Its row got totals only with a pivot, a part of a journal or its end.

**Fix.** The totals of the moment go into the history before each profile of a running query. They only grow, and are fenced by the term and by the query's end. A first try let them pass the end, and a coordinator that woke then changed a failed query's row. The console's API shows whatever ran in an ended query as dismissed or stopped, which also covers profiles that were saved before this fix.

**Cost.** One batched, unsynced update every 5 s for each long query. Not timed.

**Tests.** `test_con3_…` in `tests/bugs/test_console_reports.py`.
