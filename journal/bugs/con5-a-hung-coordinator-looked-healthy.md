# con5: a coordinator that hung was shown as healthy

**Found by** an independent test of the console, in a browser.

**How it showed.** 35 s after a SIGSTOP the page still had four green workers.

**Cause.** Requests had no time limit, and the next poll waits for the last.

**Fix.** The overview has 15 s, and every other request 30 s, except a user's own script or `ANALYZE`. A failed overview puts a note above every page, with the time of the last answer.

**Cost.** None.

**Tests.** `test_con5_…` in `tests/bugs/test_console_reports.py`.

**Second try.** It held in an independent test's own cases.
