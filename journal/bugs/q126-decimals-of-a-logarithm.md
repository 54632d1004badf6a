# q126: `ln(exp(100.0))` had one decimal less than in PostgreSQL

**How it showed.** It had 14 decimals, and PostgreSQL's has 15. So it was wherever a natural logarithm is within 10⁻⁴ above a power of ten.

**Found by** the fuzzer of expressions, from seed 7000.

**Cause.** The scale is chosen from an estimate of the result. Ours was exact to a double, and PostgreSQL's is of the first five to eight digits, so it falls just short of 100.

**Fix.** The estimate reads as many digits.

**Test.** `test_q126_…` in `tests/bugs/test_numerics.py`.

**Cost.** None.

**Second try.** 1,500 logarithms and powers, drawn near the places where the scale changes, had PostgreSQL's digits.
