# q116: `stddev(DISTINCT …)` could have fewer decimals

**How it showed.** Of 2.25 and a 1.5 that is written with 24 decimals it had 20, fewer than in PostgreSQL. So had the variances.

**Found by** a reading of the differences that `docs/dialect.md` admitted.

**Cause.** `DISTINCT` is given the values without their trailing zeros. [q87](q87-two-texts-without-their-zeros.md) restored the
scale only for `sum` and `avg`.

**Fix.** The scale decides where the result is rounded, so it cannot be put back afterwards. Such a call is now the count, the sum and
the sum of squares of the distinct values. The sum gets its zeros as in q87, and the spread is computed from the three.

**Test.** `test_q116_…` in `tests/bugs/test_numerics.py`.

**Cost.** Of a plain `numeric`, such a call takes three distinct aggregates and a sum, where it took one. That was not timed.

**Second try.** Five spreads with `DISTINCT` over eight operands, with `FILTER`, `ROLLUP`, `HAVING`, no rows and correlation, in 240 statements. None differed.
