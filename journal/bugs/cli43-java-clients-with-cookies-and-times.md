# cli43: Java clients that return cookies got the JDBC driver's times, or none (partly open)

**Found by** an independent test of the fix of [cli35](cli35-jdbc-shifts-the-times-that-it-reads.md), which causes it.

**How it showed.** With cookies and a `timezone` header, `FlightSqlClient` got a stream of other types than its `FlightInfo` had. Without the header, a prepared query of times got 0A000.

**Cause.** Only its cookies tell version 18 of the JDBC driver from other Java clients, and the conversion did not look at how the query had been sent.

**Fix.** An answer is not converted if it was asked for in a way that the JDBC driver never asks, as by an unprepared query.

**Open.** A prepared query with cookies is the very call of that driver. To serve it would bring back that driver's silent shift, which is worse. Cookies are off by default, and the server needs none.

**Tests.** `test_cli43_…` in `tests/bugs/test_arrow_java.py`. That of a prepared query is expected to fail. **Second try.** None yet.
