# Delta, JSON lines and equality deletes

**Delta's log is read by our own code.** Delta's library for Rust switches on features of Arrow, `serde_json` and `object_store` that we
leave off, and would bring a second way to reach files, beside the allowed paths. A reader needs five kinds of action. A table names the
features that a reader must know, so a new one is refused and never misread. The files go to the same scan as Iceberg's, so pivots, deleted
positions and renamed columns needed nothing new. A query lists the log from the last version that it knows, and reads only the new commits.
The log's bounds of each file are not used, so only partitions and footers rule out rows.

A join of 4 million rows with 200,000 took 0.41 s of processor time over Delta, and the same over its files as plain Parquet (medians of 15, in the quick build on a loaded machine).
The thirty freight joins at scale 0.4, on the same local files, take 1.09 of Parquet's time as Delta and 1.37 as Iceberg (geometric means). They last about 40 ms, and
Iceberg adds about 10 ms, which includes asking the tests' catalog for each table. `13_wide_rows` takes over four times as long in both, for a reason that is not known.

The tests' tables are written and read back by `deltalake`. It writes no deletion vectors, so the tests make those by the specification,
and `deltalake` reads them as the referee. No table of Spark's or Databricks' was tried.

**JSON lines are a dialect of CSV.** A line is a record, and a member's value becomes the text that a field would have. So parts of large files, gzip,
encodings, folders, uploads, casts and the numbers of bad lines are shared. Arrow's reader was not used, since it names no line and converts
by other rules than SQL's casts. An inferred table does not grow: a new key is an error until the table is made again.

**Equality deletes become positions on the coordinator.** It scans the key columns of each file that one applies to, and keeps the result for that snapshot.
So counts stay exact, and workers know one kind of delete. The cost is one core's scan of those keys at each new snapshot, which suits
a table that is compacted often. An anti join on the workers would scale, and is the next step if that is too slow.
