# n19: joins by a range or by `OR`, and `IGNORE NULLS`, can take quadratic time (open: it is work on speed)

**How it shows.** A join by `a.n BETWEEN b.n AND b.n + 1` of four times the rows takes over eight times as long. The answer is right.

**Found by** a review of what the docs and the journal admit.

**Cause.** A join without an equality compares every pair. The window was not looked into.

**Why it stays.** The cure is new operators.

**Test.** `test_n19_…` in `tests/bugs/test_open_limits.py`, with `-m long`, expected to fail.

**Since then.** Joins by a range or by `OR` [search](../../docs/joins.md), and the test of a range passes. `IGNORE NULLS` is as it was.
