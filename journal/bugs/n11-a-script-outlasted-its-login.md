# n11: a script and its passwords stayed in the tab's storage after the login

**Found by** the author of [an earlier fix](../console-editor.md).

**How it showed.** Behind the login form, `sessionStorage` still had `CREATE USER … PASSWORD`.

**Cause.** It was kept there so that its author would get it back.

**Fix.** The page keeps the text in memory, and deletes the stored copy at the first 401. A hidden tab asks once a minute. A tab that has left the console cannot ask, so the stored copy never has a password.

**Cost.** A reload puts `?` in the place of each password. A reload at the login form loses the text.

**Tests.** `test_n11_…` in `tests/bugs/test_console_reports.py`.

**Second try.** An independent test found that it held for five forms of string. A password stayed in storage inside a comment, after `U&` or `=`, and in double quotes. Those are now taken out too.
