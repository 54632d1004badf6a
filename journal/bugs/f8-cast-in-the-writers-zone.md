# f8: a declared `DATE` or `TEXT` was cast in the zone that a file's writer had noted

**How it showed.** One instant gave two dates.

**Cause.** The cast was planned from the file's own type.

**Fix.** Instants are relabelled as UTC first, at any depth.

**Test.** `test_f8_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Declared `timestamp`, `time`, `date` of a dictionary and `date[]`, read in a third zone, were
all as in UTC.

**Third try.** 26 types of files were declared as each of 24, alone, in a list and through `COPY`, and held against
`CAST`. No value differed, but that bytes declared as text are that text, as documented. Two casts were refused
needlessly (f37), and a plain `numeric` did not hold the greatest unsigned integer.
