# con6: one `SELECT` hid what the rest of its script did

**Found by** an independent test of the console, in a browser.

**How it showed.** A script looked the same with `COMMIT` as with `ROLLBACK`.

**Cause.** The editor showed either rows or tags.

**Fix.** That of [con1](con1-a-failure-hid-a-commit.md).

**Cost.** None.

**Tests.** `test_con6_…` in `tests/bugs/test_console_reports.py`.

**Second try.** It held in an independent test's own cases.
