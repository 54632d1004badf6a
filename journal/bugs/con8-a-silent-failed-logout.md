# con8: a logout that failed said nothing

**Found by** an independent test of the console, in a browser.

**How it showed.** After a moment without a network, the user was still logged in for whoever came next.

**Cause.** Nothing showed the request's error.

**Fix.** A note stays above every page until the next try. The button says while a logout is on its way, and one that hangs fails after 30 s.

**Cost.** None.

**Tests.** `test_con8_…` in `tests/bugs/test_console_reports.py`.

**Second try.** An independent test of the clients only reran these tests, which passed.
