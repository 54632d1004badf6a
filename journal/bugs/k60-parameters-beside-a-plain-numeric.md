# k60: a parameter beside a plain `numeric` was taken for a text

**How it showed.** `power(price, $1)`, `div($1, $2)`, `gcd`, `lcm`, `width_bucket` and `$1 = ANY(averages)` failed with 42883
once they were described. The fuzzer of parameters found the functions.

**Cause.** An argument's type was read off the cast that its function put around it. Since q31 that is no cast.

**Fix.** These functions ask for a `numeric` themselves.

**Test.** `test_k60_…` in `tests/bugs/test_parameters.py`.

**Cost.** None.

**Second try.** 259 cases for k56 to k60 were held against PostgreSQL, and none had a wrong answer.
