# f16: dates of early Sparks were read in the wrong calendar

**How it showed.** `0001-01-01` was a day of 1 BC.

**Cause.** Only a noted version made a file legacy.

**Fix.** So does Spark's note of the schema with no version.

**Test.** `test_f16_…` in `tests/bugs/`.

**Cost.** Timestamps before 1900 in such files are refused, as in other legacy files.

**Second try.** Dates in a list and a struct, under a filter and declared as text, with four kinds of notes, were as
Spark means them.
