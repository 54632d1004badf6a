# con4: under Active, a cancelled query went on showing as running

**Found by** an independent test of the console, in a browser.

**How it showed.** Only while the pointer rested on the table. A search did not filter it then either.

**Cause.** Rows keep their places under the pointer, and one that had left the list kept its last copy.

**Fix.** Such a row follows its own query until that ends. Another filter or search lets go of the rows.

**Cost.** One request for each held row that leaves the list.

**Tests.** `test_con4_…` in `tests/bugs/test_console_reports.py`.
