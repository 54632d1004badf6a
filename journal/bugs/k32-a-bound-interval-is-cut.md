# k32: a bound interval is cut to microseconds (open)

**How it showed.** An interval of 1,500 ns that is bound over Flight SQL is not greater than one microsecond. This is
what k8 left.

**Cause.** An interval has only microseconds here, and the rest is dropped when it is bound.

**Tests.** `test_k32_…` in `tests/bugs/test_limits.py`, expected to fail.

**Tried.** Refusing it, which was undone: `test_a_zone_over_flight_and_http` binds such an interval and expects it cut.
