# q20: `percentile_disc` did not check its fraction

**Showed.** A NULL fraction gave the least value, and 95 gave NULL.

**Cause.** The rank was written as `greatest(1, ceil(…))`.

**Fix.** `percentile_rank` computes it as PostgreSQL does. For both kinds of percentile a NULL fraction gives
NULL, and one outside 0 to 1 is 22003.

**Tests.** `test_q20_percentile_disc_of_a_null_fraction_is_null` and
`test_q20_percentile_disc_refuses_a_fraction_beyond_one`.

**Second try.** Fractions just beyond 0 and 1, NaN, quotients and arrays with a NULL were as in PostgreSQL. `percentile_cont` refuses a fraction that is a key of the group.

**Second try.** Fractions that are negative, NaN or beyond 1, alone and in arrays, are 22003. Other forms of fractions
were [q72](q72-fractions-of-percentiles.md).

**Second try.** Fractions that are plain `numeric`s, keys of the group, subqueries and arrays, over no rows too, were as in PostgreSQL.
