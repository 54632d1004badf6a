# sql22: a join of no table failed if two of its keys read one column

**Found by** the statements' fuzzer, at seed 7006756.

**How it showed.** `ON a + 1 = b AND a * 2 = c` over `VALUES` of plain `numeric`s was 42000, "Projections require unique expression names".

**Cause.** The coordinator wraps such expressions in a function that was always called `enclosed`, and DataFusion tells a join's keys apart by their text.

**Fix.** The function's name includes its expression.

**Cost.** None.

**Test.** `test_sql22_…` in `tests/bugs/test_kept_values.py`.

**Second try.** It held in an independent test of these fixes.
