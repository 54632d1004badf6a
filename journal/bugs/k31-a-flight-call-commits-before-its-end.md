# k31: a Flight SQL call that fails late keeps its writes (open)

**How it showed.** One call inserts a row and ends with a query that divides by zero in its last row, after 230 MB. The
client gets the error, and the row is stored. This is what k2 left.

**Cause.** Such a call commits once its query has given 16 MiB, so a later error cannot undo it.

**Tests.** `test_k31_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
