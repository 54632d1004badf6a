# k20: the shell swallowed Ctrl-C, and ran the rest of its script

**How it showed.** A `DROP TABLE` after the interrupted statement still ran.

**Cause.** The interrupt was looked at only after trouble, and nobody listened between statements.

**Fix.** The signal's handler sets a flag, which is checked just before each statement is sent and at the end
of the script.

**Test.** `test_k20_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** Ctrl-C in a long query of a transaction, and while the shell read its input, ended it at once.
Neither the `COMMIT` nor the `DROP TABLE` after the query ran.
