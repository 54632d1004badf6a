# a18, L1: a join whose condition can raise an error kept its written place

**How it showed.** In `FROM a, b, c`, `b` multiplies the rows by 1,000 and `c` keeps one. With the key `a.n`, `c` was
joined first. With `a.n / a.k` it was joined last. The test looks at the plan, and times nothing.

**Cause.** Such a condition waited for all tables that are written before it, since their joins may drop the rows on
which it would fail.

**Fix.** [It is only attempted](../deferred-errors.md), which cannot fail, so the planner puts it where it likes. Its error is
raised in the written place.

**Tests.** `test_a18_…` in `tests/bugs/test_limits.py`. `test_q49_…` in `test_sql.py` has the errors.

**Cost.** The table of such a key is scanned twice. A condition that is no key is computed twice for the rows that pass.

**Left.** [a20](a20-a-key-that-can-fail-waits-beside-an-aggregate.md).
