# x15: a value in an error commanded the shell's terminal

**How it showed.** `SELECT note::int` printed the value's `ESC ] 52` raw. So did CSV on a terminal.

**Cause.** Only tables that were fitted to a width escaped control characters.

**Fix.** Errors, pivots and progress are escaped as tables are. CSV and JSON are escaped when they go to a
terminal, and stay exact in a pipe or a file. Names with control characters are not completed.

**Tests.** `test_x15_…` in `tests/bugs/test_security.py`.

**Cost.** None.

**Second try.** It held for plans, `COPY … TO STDOUT`, the history's statements, and the names and defaults of columns.
