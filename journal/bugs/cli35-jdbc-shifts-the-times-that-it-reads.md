# cli35: Arrow's JDBC driver reads times hours off, on a JVM outside UTC (open for a URL without a zone)

**Found by** an independent test of the clients.

**How it showed.** In Berlin, `getTimestamp` gave 10:20 for 12:20, and `getTime` 13:20. A `timestamptz` was right only if the URL named the JVM's zone.

**Cause.** The driver's getters shift a value by the difference between the JVM's zone and its column's, and take UTC for a column without one. No header names the JVM's zone.

**Tried.** To send this driver its times as text, unless the session names UTC. With 18.3 and 19.0 in Berlin, `getTimestamp`, `getTime`, `getObject` and `getString` were then right.
But `getTimestamp` of a NULL text throws, so every program that reads such a column would fail, also in UTC. It was taken out.

**Why no default is right.** The driver's source has no type that every JVM reads alike: each time getter uses the JVM's zone, and the text of an instant must already be in it. JVMs in UTC and in Berlin send the same calls.
So an answer that is right for one is wrong for the other, and only a refusal is safe for both.

**Fix.** The URL's `timezone`, which is also the driver's own calendar, is taken for the JVM's zone. The session's zone is not, since `SET` can make it any other.
Each page is converted as it is sent:

| Column | Sent as |
|---|---|
| `timestamptz` | The same instant, in the JVM's zone |
| `timestamp` | The instant at which that zone's clocks show it |
| `time` | The same for 1970-01-01: to version 19 as an Arrow time, and to 18 as a timestamp, since another Java client can look like that one |

The `FlightInfo` keeps the query's types, so the driver still reports `TIMESTAMP` and `TIME`. Arrays are left alone, since `getArray()` hands out their elements unconverted. An array's `getResultSet()` still shifts them.

**What failed.** With two coordinators, version 18 read every row unconverted: it fetches from a location on a new connection, without the cookie that tells it from other clients. It is now given no locations for such an answer.

**Taken out.** At first a URL without a zone got 0A000 for any time. That broke every program on a UTC JVM, which had been right and had followed the docs, and other Java clients too (cli43).
The docs have always asked for the zone outside UTC, so such a URL is served as before, and only an offset is refused. A JVM elsewhere that leaves the zone out still reads shifted times, and its test is expected to fail.

**Cost.** Outside UTC, pages with times are decoded and encoded once more, and a `LocalDateTime` in a skipped hour moves as a `Timestamp` does.
A URL that names another zone than the JVM's still shifts values, as the driver then does to dates too.

**Tests.** `test_cli35_…` in `tests/bugs/test_arrow_java.py`, with both versions in three zones. **Second try.** It found [cli43](cli43-java-clients-with-cookies-and-times.md) and [cli44](cli44-an-instant-in-a-repeated-hour.md).
