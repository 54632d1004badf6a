# k33: asyncpg cannot bind a list of integers (open)

**How it showed.** `n = ANY($1)` and `$1::int[]` fail with `0A000`, "a recursive query cannot refer to an enclosing
query".

**Cause.** asyncpg first asks the catalog about the array's type, with a recursive query that is refused.

**Tests.** `test_k33_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
