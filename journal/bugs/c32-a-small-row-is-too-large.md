# c32: a row of 512 B was called too large

**How it showed.** In the promise check at `386fe7c`: `calm` with seed 5519 on 192 MiB, and no fault. A `RIGHT JOIN` of a
table with itself on `repeat(pad, 16)` ended in `53200 a row of 512 B is too large`. It needs no chance: any `repeat` or `lpad`
below a join, a `DISTINCT ON` or a scalar subquery failed so, once a batch of its results passed the bound on batches.

**Cause.** Such a function fails with the number of rows that would fit, and the attempt starts again with that. But an expression
whose errors are deferred turned every error that it did not defer into a plain one, which lost the number.

Beside it: a semi join that keeps its build side tested up to 32 pairs more than a batch has rows, so values of 1 MiB failed even in batches of one.

**Fix.** An error that is not deferred is passed on as it is. A join tests at most a batch's rows at once.

**Tests.** `test_c32_…` in `tests/bugs/test_budgets.py`. The one in `test_admitted.py` repeats the check's run, among the long ones.

**Cost.** None.
