# k32: a bound interval was cut to microseconds

**How it showed.** An interval or a duration of 1,500 ns that was bound over Flight SQL was not greater than one
microsecond. This is what k8 left.

**Cause.** An interval has only microseconds here, and the rest was dropped when it was bound.

**Fix.** No other interval lies between such a value and its two whole neighbours, so a comparison with it becomes one
with a neighbour, which is exact. A written cast takes the lower neighbour. Any other use is refused.

**Tests.** `test_k32_…` in `tests/bugs/test_limits.py` and in `tests/bugs/test_drivers.py`.

**Cost.** Arithmetic on such a value, or storing it, now needs `CAST($1 AS interval)`.

**Tried.** Refusing it everywhere, which was undone: `test_a_zone_over_flight_and_http` casts one and expects it cut.

**Second try.** Of 20 comparisons none was wrong. Thirteen were refused with 0A000, among them `IN` and `IS DISTINCT FROM`.
