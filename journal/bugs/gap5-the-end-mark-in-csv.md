# gap5: PostgreSQL loaded only the beginning of the shell's CSV

**Found by** an independent test of earlier testers' leads.

**How it showed.** A value `\.` in an answer of one column ended the data, with no error.

**Cause.** The shell did not quote it.

**Fix.** It does, in the header too.

**Cost.** None.

**Tests.** `test_gap5_…` in `tests/bugs/test_kept_values.py`.
