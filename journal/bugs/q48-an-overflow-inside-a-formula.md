# q48, L19: an `integer` that overflows inside a formula is no error (open)

**How it showed.** `a * b / c` of three integers of 100000 gives 100000, its true value. PostgreSQL raises `22003`.

**Cause.** The formula is computed in 64 bits, with no check at each step.

**Tests.** `test_q48_…` in `tests/bugs/test_limits.py`, expected to fail.

**Tried and undone.** Each step was checked in its own type, and the fuzzer of expressions then agreed with PostgreSQL. But queries that
had their true answer failed, among them the reproduction of o1, which sorts by `i * 7919 % 1000003`. That is worse than the difference.

**Review of the excuse.** `_overflow_within` in the fuzzer of expressions is the text of `2a11e0a`, so no looser than it was, and it demands
PostgreSQL's value for the formula in `bigint`. It does not ask whether the overflow was *inside*, so it would also pass a last step
that overflows unchecked. The eight cases that left `tests/sql/numbers.txt` had come with the fix that was undone.
