# o11: a sum that fits overflowed on the way

**Showed.** 9·10³⁷ + 9·10³⁷ − 9·10³⁷ was 22003, in that order of the rows.

**Cause.** The running sum had to fit in 128 bits.

**Fix.** A sum of decimals of more than 27 digits counts its carries, and only the total is checked. Narrower
ones would need over 10¹¹ of their largest values to carry, and still raise 22003 then.

**Tests.** `test_o11_a_sum_that_fits_does_not_overflow_on_the_way` and
`test_o11_carries_pass_from_partial_sums_to_the_total`.

**Cost.** Eight bytes a group, and one more column in such a sum's partial state.

**Second try.** Averages, deviations and sliding sums of ±9e37 were as in PostgreSQL. A total of over 38 digits is 22003.

**Second try.** Sums under `FILTER`, `DISTINCT` and grouping sets held. Beside `count(DISTINCT …)` a partial sum of over
38 digits was still 22003.

**Second try.** Sums that carry, plain, distinct and in a sliding frame, were as in PostgreSQL.
