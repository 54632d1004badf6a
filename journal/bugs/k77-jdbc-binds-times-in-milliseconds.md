# k77: Arrow's JDBC driver stored 2024-03-01 as 1970-01-20

**How it showed.** With 18.3 and 19.0, `setTimestamp` of 2024-03-01 10:20:30.456 stored 1970-01-20 18:48:08.430456, and `setTime` of 12:34:56 stored 00:00:00.045296.

**Cause.** The driver writes milliseconds into whatever unit the parameter was described in, and ours was microseconds.

**Fix.** A client whose user agent has `grpc-java` is told milliseconds. Version 18.3 cannot be told from other Java clients, and they may still bind any type.

**Milliseconds were not enough.** The driver sent the same number from a JVM on UTC and from one in Kolkata: it is the wall clock, also for a type with a time zone. So a `timestamptz` is described without one, and read in the session's zone.

**Cost.** The driver drops microseconds. The server cannot know the JVM's zone, so a `timestamptz` is the instant that was meant only if the session's zone is the same, which the URL can set.

**Test.** `test_k77_…` in `tests/bugs/test_arrow_java.py`.

**Second try.** Only by reading, and by its tests on both driver versions. Nothing was found.

**Fix, of the zone.** An independent test of the known issues bound an instant from a JVM in Berlin, and found no row. The driver sends only the clock's reading, and no header names its zone. So no server can know the instant.
A `timestamptz` parameter from this driver is now refused with 0A000 until the session has named a zone. The handle of a prepared statement remembers which parameters those are.
Version 18.3 is told from other Java clients by a cookie, which only it returns.

**Cost.** A program on a UTC JVM must add `timezone=UTC` to its URL, or its user needs `ALTER USER … SET timezone`. What the driver drops before it sends is in [k81](k81-jdbc-converts-values.md).

**Fix, of the exception's class.** The driver lets an error of `GetFlightInfo` out as a `FlightRuntimeException`, which a `catch` of `SQLException` misses.
So version 19 is refused when it fetches the answer. Version 18.3 lets out an error of either call, and its test is expected to fail.
