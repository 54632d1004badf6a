# k6: a `numeric` parameter with an exponent went through a double

**How it showed.** `1.23456789012345678901E-7` was stored with 17 digits.

**Cause.** The exponent was removed by parsing a double, and a number of over 76 digits became one.

**Fix.** The digits are shifted. A number that no decimal holds is refused, unless it is cast or stored at
once, which reads it from its digits.

**Test.** `test_k6_…` in `tests/bugs/test_clients.py` and `test_parameters.py`.

**Cost.** A `numeric` parameter of over 76 digits in an expression is now an error.

**Second try.** Long and tiny numbers were compared, cast and stored beside PostgreSQL. No digit was wrong, but
one that its column would round is now refused (k39).
