# o4: sums of decimals of over 38 digits wrapped

**Showed.** Eight values of 9·10⁷⁵ summed to a negative number, and an average was cut after four decimals.

**Cause.** They were left to DataFusion, which adds without a check.

**Fix.** They are summed as big integers. Only the total must fit in 76 digits, or it is 22003. An average is
rounded to 20 decimals.

**Tests.** `test_o4_a_sum_of_wide_decimals_does_not_wrap`,
`test_o4_an_average_of_wide_decimals_keeps_its_digits` and
`test_o4_wide_decimals_are_exact_in_groups_and_windows`.

**Cost.** Each addition allocates. An average of 10⁵⁶ or more is 22003.

**Second try.** Sums and averages of 50 digits, distinct and in sliding frames, agreed with PostgreSQL. An
average of `numeric(38,2)` near 10³⁰ is 22003.

**Second try.** Sums, averages and variances of stored `numeric(76, 0)` and `numeric(50, 20)` columns were as in PostgreSQL.

**Second try.** Sums, averages and deviations of 75 digits, and arithmetic on them, were as in PostgreSQL. A total of 77 digits is 22003 (q86).
