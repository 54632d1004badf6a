# f17: DuckDB's `infinity` in nanoseconds was a time of 2262

**How it showed.** And fastparquet's `NaT` was one of 1677.

**Cause.** Those numbers are real times to other writers.

**Fix.** The footer's writer decides. DuckDB's are refused as in other units, and fastparquet's `NaT` is NULL.

**Test.** `test_f17_…` in `tests/bugs/`.

**Cost.** fastparquet's timestamps that hold no NULL skip nothing by their bounds.
