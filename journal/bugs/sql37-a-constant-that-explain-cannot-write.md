# sql37: one rare constant put a whole line of `EXPLAIN` in the engine's words

**Found by** the suite, once the fix of c47 gave a series an internal function.

**How it showed.** Beside `interval '1 microsecond'`, a plan had `__part_bounds(TimestampMicrosecond(946684800000000, …`.

**Cause.** DataFusion cannot write some intervals and timestamps as SQL. The whole expression then fell back to its debugging text.

**Fix.** Such a constant alone is written as Arrow prints it, or as its stored number (`lower/wording.rs`). **Cost.** Each constant of a plan is written twice.

**Test.** `test_sql37_…` in `tests/test_explain.py`. Nobody but its fixer has tried to break it.
