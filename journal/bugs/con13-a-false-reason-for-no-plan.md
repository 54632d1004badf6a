# con13: the editor gave a false reason for a plan that a view hides

**Found by** an independent test of the console, in a browser.

**How it showed.** It said that the query never started.

**Cause.** Only the query's own page looked whether it was concealed.

**Fix.** The component that draws plans does.

**Cost.** None.

**Tests.** `test_con13_…` in `tests/bugs/test_console_reports.py`.
