# con10: a long value could not be read

**Found by** an independent test of the console, in a browser.

**How it showed.** A cell showed about 140 characters.

**Cause.** Its style hid the overflow.

**Fix.** A value wraps, and a very tall one scrolls.

**Cost.** None.

**Tests.** `test_con10_…` in `tests/bugs/test_console_reports.py`.
