# con1: a script that failed after a `COMMIT` showed only the failure

**Found by** an independent test of the console, in a browser.

**How it showed.** Its author mended the last statement and ran it again, and the insert was saved twice.

**Cause.** The editor dropped the statements' tags at an error. The server could drop one too: a cancel that came during a `COMMIT` interrupted the sending of its tag.

**Fix.** The server tells the fate of each statement that makes changes: saved, rolled back or unknown. It goes by the session's effects and its count of uncommitted edits, and keeps each event until it is sent. The editor lists them, also after an error.

**Not chosen.** To show the tags alone, as psql does. `INSERT 0 1` before an error looks saved and is not, and `ROLLBACK TO` has the tag of `ROLLBACK`.

**Cost.** One more line of JSON for each transaction of a script.

**Tests.** `test_con1_…` in `tests/bugs/test_console_reports.py`.

**Second try.** The first case held in an independent test, which found [con15](con15-an-export-was-called-rolled-back.md) and [con16](con16-the-editor-fell-behind-a-long-script.md) beside it.
