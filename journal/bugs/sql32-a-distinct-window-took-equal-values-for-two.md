# sql32: `DISTINCT` in a window took equal values for two

**Found by** the fixer of [n8](n8-small-differences-from-postgres.md), as a lead.

**How it showed.** `count(DISTINCT x) OVER ()` was 2 for 0 and -0. `array_agg(DISTINCT x) OVER ()` listed both, and also 1.0 beside 1.00, and arrays or rows of such values. The plain aggregates were right.

**Cause.** `DISTINCT` compares bytes. Typing made up for that only in aggregates, since PostgreSQL, the fuzzers' referee, has no such windows.

**Fix.** A window's count gets zeros without their sign, and its list is sorted and loses its repeats, as an aggregate's does.

**Cost.** Each row's list of such values is sorted.

**Test.** `test_sql32_…` in `tests/bugs/test_equal_values.py`.
