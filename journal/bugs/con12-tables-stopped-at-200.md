# con12: Tables stopped at 200 without saying so

**Found by** an independent test of the console, in a browser.

**How it showed.** With 213 tables. Its search also needed the exact case, as did that of Workers.

**Cause.** Each page had its own search, and this one no note.

**Fix.** It says how many there are. The three searches share one function.

**Cost.** None.

**Tests.** `test_con12_…` in `tests/bugs/test_console_reports.py`.
