# cli43: Java clients that return cookies got the JDBC driver's times, or none

**Found by** an independent test of the fix of [cli35](cli35-jdbc-shifts-the-times-that-it-reads.md), which caused it.

**How it showed.** With cookies and a `timezone` header, `FlightSqlClient` got a stream of other types than its `FlightInfo` had. Without the header, a prepared query of times got 0A000.

**Cause.** Only its cookies tell version 18 of the JDBC driver from other Java clients, and the conversion did not look at how the query had been sent.

**Fix.** An answer is not converted if it was asked for in a way that the JDBC driver never asks, as by an unprepared query.

A call without a `timezone` header is no longer refused.

**Cost.** A prepared query with cookies and that header is the very call of the JDBC driver, and gets its types, as the docs say. Cookies are off by default, and the server needs none.

**Tests.** `test_cli43_…` in `tests/bugs/test_arrow_java.py`. **Second try.** None yet.
