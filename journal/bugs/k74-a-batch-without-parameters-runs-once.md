# k74: a JDBC batch of a statement without parameters runs once

**How it shows.** With Arrow's JDBC driver, a prepared statement that has no `?` is added to a batch three times. It runs once, and the driver returns one count.

**Found by** a tester, in the second try at [k66](k66-an-update-without-parameters-is-not-run.md).

**Cause.** The driver sends a batch of no columns and no rows, as it does for a single update.

**Tried.** k66's fix runs a statement once for each row of such a batch, so a driver that sends the count gets it. This one does not, and a refusal would fail every single update too.

**The same driver drops transactions (k78).** After `setAutoCommit(false)`, an insert and `rollback()`, the row is there. Its `commit` and `rollback` are empty methods.

**Fix.** No server can see either, so the driver's writes are refused with 25006 unless `pivotwell.arrow_jdbc_writes` is on, which its URL can say. The error names PostgreSQL's driver.
Exports and `ANALYZE` are let through: no rollback undoes the first, and running either once or twice gives the same.

**Telling the driver from other Java clients.** Version 19.0 has "JDBC Flight SQL Driver" in its user agent. Version 18.3 has only `grpc-java`, as ADBC for Java and `FlightSqlClient` do.

| Option | Result |
|---|---|
| Refuse only the named agent | Leaves 18.3 losing rollbacks. |
| Refuse every `grpc-java` | Refuses ADBC for Java, which loses nothing: 0.20 has no transactions, and says so at `setAutoCommit(false)`. |
| Refuse `grpc-java` unless the call has a form that the driver never sends | Chosen. The driver prepares everything, never calls `BeginTransaction`, and binds the columns that the server described. |

**Cost.** Programs that wrote with this driver must change their URL or their driver. Another Java client is refused needlessly for a prepared write outside a transaction that has no values, or has the server's own column names.

**Found on the way.** An update of ADBC for Java that was not prepared hung for ever. That client ends its stream only after the reply, and the server waited for the end. It now answers a `CommandStatementUpdate` after the first message.

**Tests.** `test_k74_…` and `test_k78_…` in `tests/bugs/test_arrow_java.py`, with both versions. The earlier test, which wanted each entry of the batch to run, could never pass and is gone.

**Second try.** By reading, and by the tests on both driver versions: no call of the driver was found that gets past the refusal. No new Java program was written.

**What is left** is both bugs after opting in. The driver sends the same bytes for one entry as for three, and none for a rollback, so no fix is possible.
One test of each is expected to fail.

**Checked in the driver's bytecode,** of 18.3 and 19.0, by `javap -p -c` on `ArrowFlightMetaImpl`. `commit` and `rollback` are each one instruction, `return`. So "insert, `commit()`, close" and
"insert, `rollback()`, close" are the same calls, and want opposite outcomes. `executeBatch` makes one `executeUpdate`, and 19.0's binder sets a count of rows only if there is a value.
