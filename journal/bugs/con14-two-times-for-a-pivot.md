# con14: one pivot had two times on one page

**Found by** an independent test of the console, in a browser.

**How it showed.** 18.8 ms on its card, and 9 ms on the timeline.

**Cause.** The card counted from the submission, and the timeline from when the scheduler got the query.

**Fix.** The timeline counts from the submission too. Its axis begins where its first event is.

**Cost.** None.

**Tests.** `test_con14_…` in `tests/bugs/test_console_reports.py`.
