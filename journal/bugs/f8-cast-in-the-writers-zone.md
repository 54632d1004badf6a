# f8: a declared `DATE` or `TEXT` was cast in the zone that a file's writer had noted

**How it showed.** One instant gave two dates.

**Cause.** The cast was planned from the file's own type.

**Fix.** Instants are relabelled as UTC first, at any depth.

**Test.** `test_f8_…` in `tests/bugs/`.

**Cost.** None.

**Second try.** Declared `timestamp`, `time`, `date` of a dictionary and `date[]`, read in a third zone, were
all as in UTC.
