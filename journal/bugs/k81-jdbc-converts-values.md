# k81: Arrow's JDBC driver changed bound numbers

**Found by** the work that is kept in `b99ac9aa`, which does not record by whom.

**How it showed.** `WHERE a = ?` found `a = 1` after `setLong(4294967297)` and after `setDouble(1.7)`.

**Cause.** The driver converts each value to the Arrow type that the server described, before it sends anything.

| Described as | Accepts | Loses, with no error |
|---|---|---|
| Any integer | Any number | Its fraction and its high bits |
| `Float32` | Any number | Digits beyond 7 |
| `Float64` | Any number | Digits beyond 16, of a `long` or a `BigDecimal` |
| `Decimal128`, `Utf8` | Only a `BigDecimal` of that scale, or a string | Nothing |
| Any timestamp | A `Timestamp` | Microseconds and the offset, already in the setter |

**Fix.** From version 19 on, the driver names itself. It is asked for a `smallint`, an `integer` or a `real` as a double, which holds each of those and shows a value that is none (`flight/stand_ins.rs`).
A value that fits gets the parameter's own type back. Any other stays a `bigint` or a double, as it would through PostgreSQL's driver.

**Cost.** `getParameterMetaData` calls those parameters doubles.

**Beyond any server.** By the table, no type takes `setLong` and `setDouble` both without loss. So for a `bigint`, `setDouble(1.7)` and `setLong(1)` are the same bytes. So are two timestamps that differ in
microseconds, or in the offset of a `Calendar` or of the hour that autumn repeats. Version 18.3 cannot be told from `FlightSqlClient` at its first call, whose programs cast each vector to the described class, so it gets no doubles.
`b99ac9aa` refused every integer and time from this driver unless its URL opted in. That stops all correct programs, and the option brings the loss back, so it was not taken.

**Setters that do nothing.** `setNull(i, type, name)`, `setObject(i, x, type, scale)` and the stream setters leave a parameter its earlier value. With none, 18.3 throws and 19.0 sends NULL.
`BigDecimal("1e-400")` arrives as 0. Only refusing every parameter of this driver would close these.

**Tests.** `test_k81_…` in `tests/bugs/test_arrow_java.py`. That of the `bigint` is expected to fail.
