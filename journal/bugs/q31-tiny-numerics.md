# q31: tiny `numeric`s lose their digits (open)

**Showed.** 2e-12 / 1e9 was 0, and so was a variance of such values. 1e-25 was stored as 0.

**Cause.** A `numeric` of no stated scale is a 128-bit decimal with 20 decimals, for all of its column.

**Done.** A quotient, an average or a variance that would be cut to fewer than 8 digits is 22003, and so is a
stored value that would change. `test_q31_a_tiny_numeric_keeps_its_digits` and
`test_q31_a_tiny_numeric_is_not_stored_as_zero` show that.

**Open.** A quotient that keeps 8 to 15 digits is still answered:
`test_q31_a_small_quotient_keeps_sixteen_digits`. Products and powers of tiny values are still rounded at 20
decimals, because a residue that is squared must not fail its query.

**What is left to try.** No choice of scale can do it in 128 bits: one column of quotients may hold 2e-21,
which needs 36 decimals, beside 1e17. A 256-bit type with 38 decimals would hold both, and mend q32 too. That
has not been built. It needs 256-bit paths in the arithmetic, the casts and the aggregates, and a conversion
of stored `numeric` columns.

**Cost.** Such tiny quotients now fail. A comparison for each quotient.
