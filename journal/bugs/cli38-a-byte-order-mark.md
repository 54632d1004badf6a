# cli38: the shell refused a script that began with a byte order mark

**Found by.** Independent tests of the clients and of everyday use.

**How it showed.** A script as editors on Windows save it gave 42601 at an invisible character. `psql` runs it.

**Cause.** The mark was kept as text. So it was in a password file, where it became part of the password.

**Fix.** Scripts, stdin and password files go through one reader, which drops it.

**Cost.** None. An `admin` whose password had the mark gets the visible one at the coordinator's next start.

**Test.** `test_cli38_…` in `tests/test_shell.py`.

**Second try.** None yet.
