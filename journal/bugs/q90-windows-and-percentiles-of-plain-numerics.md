# q90: a huge `RANGE` offset, or a fraction that varies, fails on a plain `numeric` (open)

**How it shows.** `RANGE … 9223372036854775807 FOLLOWING` over a computed `numeric` key can be 22P02, as with seed 15678 of the fuzzer of
statements. `percentile_cont(p) WITHIN GROUP (ORDER BY n / 3) … GROUP BY p` is 42883.

**Cause.** The first was not traced. `interpolate` takes only lists of Arrow's numbers.

**Tried.** Nothing yet.

**Test.** `test_q90_…` in `tests/bugs/test_statements.py`.
