# n46: leaving the editor cancelled its script

**Found by** an earlier review of the console.

**How it showed.** A look at Queries stopped a long write, and its outcome was never shown.

**Cause.** The request belonged to the page's component.

**Fix.** It belongs to the tab, and the browser asks before a tab with a running script is closed. The other two parts of n46 are [con9](con9-the-draft-was-overwritten.md) and [con4](con4-a-held-row-froze.md).

**Cost.** None.

**Tests.** `test_n46_…` in `tests/bugs/test_console_reports.py`.
