# g17: a broken view named hidden columns

**How it showed.** After a column was renamed, the reader was told the old name, and the new one as a hint.

**Cause.** Nothing concealed errors of planning, since the view's and the reader's could not be told apart.

**Fix.** A hidden view's errors are concealed where it is planned by itself. If optimizing the whole fails,
each hidden view is optimized alone, to learn whose error it is.

**Tests.** `test_g17_…` in `tests/bugs/test_gaps.py`, and the view `broken` in
`tests/test_non_interference.py`.

**Cost.** None.

**Second try.** A view whose hidden column was renamed named no column, when run or described.
