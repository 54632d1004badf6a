# q56: a stored array of arrays is a list of lists (open)

**How it showed.** `unnest` of a stored `ARRAY[[1, 2], [3, 4]]` yields two arrays. PostgreSQL yields four numbers.

**Cause.** It cannot be told from a file's list of lists.

**Fix.** None. This is what q40 left.

**Test.** `test_q56_…` in `tests/bugs/test_sql.py`, expected to fail.
