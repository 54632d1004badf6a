<<<<<<< main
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

**Tests.** `test_k81_…` in `tests/bugs/test_arrow_java.py`. That of the `bigint` is expected to fail.
||||||| base
=======
# k81: Arrow's JDBC driver changed bound numbers and times

**How it showed.** With 18.3 and 19.0, `WHERE a = ?` found `a = 1` with `setLong(4294967297)` and with `setDouble(1.7)`. A `timestamptz` bound with a
`Calendar`, or in the repeated hour, was stored an hour off. Reading the driver showed more of the kind: dates before 1582, and `real`.

**Cause.** The driver converts each value to the Arrow type that the server described, before it sends anything.

| Described as | Accepts | Loses, with no error |
|---|---|---|
| Any integer | Any number | Its fraction and its high bits |
| `Float32` | Any number | Digits beyond 7 |
| `Float64` | Any number | Digits beyond 16, of a `long` or a `BigDecimal` |
| `Decimal128` | Only a `BigDecimal` of that scale | Nothing |
| `Utf8` | Only a string | Nothing |
| Any timestamp | A `Timestamp` or a `long` | Microseconds and the offset, already in the setter |
| A union | Nothing | |

**Options.**

- *Describe integers as `Int64`.* It mends `setLong`, and leaves `setDouble(1.7)`.
- *As `Float64`, and refuse from 2^53 up.* `setInt`, `setLong` and `setDouble` would be exact or refused. But `BigDecimal("1.00000000000000000001")`
  would still find 1, large ids could not be bound, and 18.3 cannot be told from `FlightSqlClient` at its first call, whose programs cast the vector to the described class.
- *As a decimal or text.* Nothing is lost, but `setInt` then fails inside the driver, with a message that offers no way out.
- *Refuse at execution.* Chosen: it alone leaves no wrong value, and its error can say what to do.

**Fix.** Integers, dates, times and timestamps from that driver get 0A000, unless `pivotwell.arrow_jdbc_conversions` is on. A `real` is described
to 19.0 as a double. Version 18.3 is recognised by a cookie, which it returns and which the other Java clients by default do not.

**Cost.** A correct program that uses `setInt` or `setTimestamp` stops until it casts a string, changes its driver or opts in. With the setting on, the driver converts as before.

**Beyond any server.** The driver's `setNull(i, type, name)`, `setObject(i, x, type, scale)` and stream setters do nothing, so a parameter keeps its earlier value. Both versions were run to confirm it.
With no earlier value, 18.3 throws and 19.0 sends NULL. `BigDecimal("1e-400")` arrives as 0. Only refusing every parameter of this driver would close these, so they have a test that is expected to fail.

**Infinities.** `BigDecimal("1e400")` was stored as `Infinity`, which was first listed as beyond any server. But the infinity itself can be refused. The cost is that a real one must be bound as a string.

**Second try.** At first only dates before 1582 were refused. But `new java.sql.Date(millis)` at noon of a day before 1970 stored the next day, and `setInt` into a `date` was taken as a count of days.

**Test.** `tests/bugs/test_arrow_jdbc_values.py`.
>>>>>>> growth
