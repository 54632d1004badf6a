# cli49: a binary `real[]` was stored in an `int[]` as its bits

**How it showed.** `{1.5}` became `{1069547520}`, by binary `COPY` and as a parameter that was declared `int[]`.

**Cause.** The type that the array names for its elements was ignored.

**Fix.** Another built-in type is refused with 42804, as in PostgreSQL. Types of text stand for each other, and an array without dimensions passes, since no value can be misread.

**Cost.** None. A binary value that is no array names no type, so no server can check it.

**Test.** `test_cli49_…` in `tests/loading/test_values.py`.
