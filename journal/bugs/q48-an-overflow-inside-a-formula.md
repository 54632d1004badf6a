# q48, L19: an `integer` that overflowed inside a formula was no error

**How it showed.** `a * b / c` of three integers of 100000 gave 100000, its true value. PostgreSQL raises `22003`.

**Cause.** The formula was computed in 64 bits, and checked only at its end.

**Fix.** Each step is checked in its own type, unless the lengths of its operands show that it fits.

**Test.** `test_q48_…` in `tests/bugs/test_limits.py`. The fuzzer of expressions no longer excuses the difference.

**Cost.** A pass over the values for each step. A condition such as `a = b - 53` on `integer`s can now fail, so the planner
moves it as little as it does one on `bigint`s. A query that overflowed midway used to be answered.
