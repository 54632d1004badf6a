# cli35: Arrow's JDBC driver reads times hours off, on a JVM outside UTC (open)

**Found by** an independent test of the clients.

**How it showed.** In Berlin, `getTimestamp` gave 10:20 for 12:20, and `getTime` 13:20. A `timestamptz` was right only if the URL named the JVM's zone.

**Cause.** The driver's getters shift a value by the difference between the JVM's zone and its column's, and take UTC for a column without one. No header names the JVM's zone.

**Tried.** To send this driver its times as text, unless the session names UTC. With 18.3 and 19.0 in Berlin, `getTimestamp`, `getTime`, `getObject` and `getString` were then right.
But `getTimestamp` of a NULL text throws, so every program that reads such a column would fail, also in UTC. It was taken out.

**Left to try.** To send a `timestamp` in the zone that the URL names, and to refuse times until one is named. That does nothing for `time`, and fails `SELECT *` for programs that are right today.

**Test.** `test_cli35_…` in `tests/bugs/test_arrow_java.py` is expected to fail.
