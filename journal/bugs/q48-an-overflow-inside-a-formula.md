# q48, L19: an `integer` that overflows inside a formula is no error (open)

**How it showed.** `a * b / c` of three integers of 100000 gives 100000, its true value. PostgreSQL raises `22003`.

**Cause.** The formula is computed in 64 bits, with no check at each step.

**Tests.** `test_q48_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
