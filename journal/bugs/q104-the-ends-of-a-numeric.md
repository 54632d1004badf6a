# q104: `round` and `^` were wrong at the ends of a `numeric`'s range

**How it showed.** In PostgreSQL's own tests, `round(5e-16383, 16383)` was 0, and `(1 - 1.5e-1000) ^ 1.45e1003` was wrong from its 24th digit.

**Cause.** A count of places was cut to 2,000. The logarithm of a base that near to 1 is 0 as a double, so the base was taken for 1 when the
precision of the series was chosen.

**Fix.** A count reaches as far as a `numeric` has digits. The size of such a power is estimated from the base's distance to 1.

**Test.** `test_q104_…` in `tests/test_plain_numerics.py`.

**Cost.** None.
