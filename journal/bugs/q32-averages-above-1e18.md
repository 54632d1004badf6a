# q32: an average or a variance above 10¹⁸ is an error (open)

**Shows.** `avg` of epoch nanoseconds, or `variance` of values of some billions, is 22003. No wrong value is
given.

**Cause.** Such a result has 38 digits, of which 20 are decimals.

**Not tried.** With 19 decimals an average of `bigint`s would fit, but each one below 1 would lose a digit
that PostgreSQL has. So this waits for the wider type of q31. A cast to `double precision` gets round it.

**Test.** `test_q32_an_average_or_a_variance_can_be_above_1e18`.
