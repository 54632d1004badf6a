# cli44: Arrow's JDBC driver reads an instant of a repeated hour an hour off (open)

**Found by** an independent test of the fix of cli35.

**How it shows.** In Berlin, 00:30Z and 01:30Z of 2024-10-27 are both 02:30. `getTimestamp` gives the later for both, and `getObject(i, Instant.class)` the earlier.
It was so before wherever the session had the JVM's zone. A program that read `Instant`s from a column in UTC is right unless its URL names another zone.

**Cause.** The driver's getters pass through a `LocalDateTime`.

**Why no answer is right.** `getTimestamp` ends in `Timestamp.valueOf`, which yields only the later instant of the two, whatever is sent. A column in UTC mends `Instant`, and shifts every row for `getTimestamp`.

**Not chosen.** To refuse such instants would fail every scan of a year's events, also for programs that want only the clock's time, which is right.

**Test.** `test_cli44_…` in `tests/bugs/test_arrow_java.py` is expected to fail in Berlin's zone, and shows the way out.
