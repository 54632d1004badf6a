# a18, L1: a join whose condition can raise an error keeps its written place (open)

**How it showed.** In `FROM a, b, c`, `b` multiplies the rows by 1,000 and `c` keeps one. With the key `a.n`, `c` is
joined first. With `a.n / a.k` it is joined last. The test looks at the plan, and times nothing.

**Cause.** Such a condition waits for all tables that are written before it, since their joins may drop the rows on
which it would fail.

**Tests.** `test_a18_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried. [Running joins](../running-joins.md#what-is-left) proposes to defer the error with the row.
