# k35: a bound instant before 1970 found another row

**How it showed.** A Parquet column of nanoseconds with a zone held -1 and -1001. Bound over Flight SQL, -1 found the
row of -1001, and not its own. After 1970, it found all rows of its microsecond.

**Cause.** Two faults. A constant with a zone is read only once the session's zone is known, so typing could not tell
that it fits nanoseconds, and compared in microseconds. And Arrow's cast to microseconds cuts towards 1970, where ours
cuts downwards.

**Fix.** Typing reads the constant in UTC, and keeps nanoseconds if it fits with two days to spare. No cast to a coarser
unit is left to Arrow.

**Tests.** `test_k35_…` in `tests/bugs/test_second_tries.py` and in `tests/bugs/test_drivers.py`.

**Cost.** An instant that was read in microseconds no longer equals its row if that has nanoseconds, as was already so
without a zone. The cast from nanoseconds is ours, and was not timed.

**Second try.** Nine instants, around 1970 and near both ends of the range, found the right rows in seven forms of
condition, with no zone and with two.
