# con9: "Open in the editor" destroyed the script

**Found by** an independent test of the console, in a browser.

**How it showed.** Undo did not bring it back.

**Cause.** It overwrote the only draft.

**Fix.** It adds the query at the end and selects it, so that Run runs nothing else.

**Not chosen.** A replacement that can be undone. A reload would still lose the script.

**Cost.** None.

**Tests.** `test_con9_…` in `tests/bugs/test_console_reports.py`.
