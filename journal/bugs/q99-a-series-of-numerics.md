# q99: `generate_series` refused `numeric`s

**How it showed.** `generate_series(0, 1, 0.25)`, `generate_series(1, 1e6)` and `generate_series(1, ceil(x))` were errors.

**Cause.** DataFusion's series is of integers or of times.

**Fix.** Between constants, the steps are counted by a series of integers, so the workers share it and it can have any length. Any other is a list for each row.

**Test.** `test_q99_…` in `tests/test_plain_numerics.py`.

**Cost.** None.

**Second try.** Steps that are negative or 0, empty series, NULL, bounds of 1e30, columns, a subquery and `WITH ORDINALITY` held.
