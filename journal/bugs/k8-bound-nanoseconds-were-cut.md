# k8: a bound timestamp lost its nanoseconds

**How it showed.** Bound over Flight SQL, a value that had just been read found another row.

**Cause.** It was printed in microseconds, and cast to `TIMESTAMP(6)`.

**Fix.** It keeps nine digits if it has them. A time of day that is finer than microseconds is refused, since
a constant of that type is not. Timestamps with a zone are compared in microseconds, bound or written.

**Test.** `test_k8_…` in `tests/bugs/test_clients.py` and `test_parameters.py`.

**Cost.** None.

**Tried.** Refusing finer intervals too broke `test_a_zone_over_flight_and_http`. An interval has only
microseconds here, and is still cut to them.

**Second try.** Nanoseconds were read and bound again with `=`, `<` and `IN`. Without a zone all were right.
With one, an instant before 1970 finds another row (k35).
