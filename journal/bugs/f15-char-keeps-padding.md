# f15: a declared `CHAR(n)` kept its padding

**How it showed.** `'ab   '` did not equal `'ab'`.

**Cause.** The rule checked the length, and changed nothing.

**Fix.** Values are trimmed as a stored column's are, in Parquet, CSV and folders' names, and constants are
compared as with a stored `char(n)`.

**Test.** `test_f15_…` in `tests/bugs/`.

**Cost.** A column with a declared length skips nothing by a file's bounds. A table made earlier has no note
of `CHAR`, and reads as `VARCHAR(n)` until it is made again.

**Second try.** Padded values in a dictionary, under `IN` and `<=`, and a declared `VARCHAR(3)`, compared as
they should.
