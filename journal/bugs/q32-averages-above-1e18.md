# q32: an average or a variance above 10¹⁸ was an error

**Showed.** `avg` of epoch nanoseconds, or `variance` of values of some billions, was 22003.

**Cause.** Such a result had 38 digits, of which 20 were decimals.

**Fix.** It is a plain `numeric` of any length, as for [q31](q31-tiny-numerics.md), which also has the cost.

**Test.** `test_q32_…` in `tests/bugs/test_sql.py`, and `tests/test_plain_numerics.py`.

**Second try.** Averages and variances near 2⁶³ were as in PostgreSQL, also cast, rounded and distinct. Rounding a variance of 36 digits to two decimals is q86.
