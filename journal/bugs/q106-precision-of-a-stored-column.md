# q106: a stored column ignored a declared precision, or kept one that nobody declared

**How it showed.** A column of `time(0)` or `interval(0)` stored all decimals. `CREATE TABLE AS SELECT max(ts::timestamp(0))`
rounded later rows to seconds, and a `USING` of two scales to that of its left side. These came up beside q4 and q25.

**Cause.** Only `numeric` columns had a rounding of their own, and only they were widened when computed. The shared column was
taken for a copy.

**Fix.** The precision of a time or an interval is kept as the column's rounding. A computed timestamp has microseconds, and a
shared column of two scales counts as computed.

**Test.** `test_q106_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
