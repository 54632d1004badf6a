# sql24: `sum(NULL::numeric)` was an internal error

**Found by** an independent test of the fix of [q134](q134-the-zeros-that-a-client-gets.md), which caused it.

**How it showed.** XX000, for a sum or an average of a report's placeholder column.

**Cause.** Taken apart into a decimal and a scale, the NULL lost its type.

**Fix.** It becomes a decimal NULL, and no part can be without a type.

**Cost.** None.

**Test.** `test_sql24_…` in `tests/bugs/test_kept_values.py`.
