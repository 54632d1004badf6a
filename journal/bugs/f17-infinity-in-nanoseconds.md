# f17: DuckDB's `infinity` in nanoseconds was a time of 2262

**How it showed.** And fastparquet's `NaT` was one of 1677.

**Cause.** Those numbers are real times to other writers.

**Fix.** The footer's writer decides. DuckDB's are refused as in other units, and fastparquet's `NaT` is NULL.

**Test.** `test_f17_…` in `tests/bugs/`.

**Cost.** fastparquet's timestamps that hold no NULL skip nothing by their bounds.

**Second try.** Two neighbours were wrong, and are fixed. The bounds of `infinity` in nanoseconds ruled it out of `v >
'2263-01-01'`, so they are dropped. fastparquet's `NaT` in `INT96` was a time of 1677, and is NULL.
