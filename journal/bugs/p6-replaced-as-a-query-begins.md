# p6: a query failed when its table was replaced as it began

**How it showed.** A `SELECT` beside `CREATE OR REPLACE TABLE` gave 40001.

**Cause.** Names were looked up before the wait for the disks, and the files after it.

**Fix.** The commit that drops a table marks its manifest, which the keeper used to do up to a second later. So a query
whose tables are all in the manifests has them as of one moment. One that finds a table gone looks all its names up
again.

**Tests.** `test_p6_…`.

**Cost.** One more statement in a commit that drops or replaces a table.

**Second try.** 4,612 statements of ten kinds ran beside a loop of `CREATE OR REPLACE` and one of `DROP` and `CREATE`. No query, export or insert
failed. An `ANALYZE` of the table that was replaced without pause did end in 40001, which is p39.
