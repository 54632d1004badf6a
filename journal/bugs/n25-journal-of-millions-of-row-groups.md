# n25: a Flight SQL query of four million row groups failed with 58030, if there were two coordinators

**Found by** a review of the design at scale.

**How it showed.** Four scans of 250,000 row groups with 32 columns gave "string or blob too big".

**Cause.** A query that can be taken over writes its lists of files, with the bounds of each row group, into its journal. That was one value, and both databases end at about 1 GB.

**Fix.** It is compressed as it is encoded, and stored in pieces of 8 MiB in one transaction. So no size is too large for the database.
[Row groups are also listed in runs](n17-a-million-files.md). With both, that query is answered on SQLite and on PostgreSQL, and the coordinator takes 0.6 GiB where it took 5.

**Tried.** To journal only the bounds of the query's columns saves nothing, since a scan has all of its table's. Which of them a later runtime filter will ask for is not known
at the start, and a replay must cut the same slices. To name a revision in place of the files needs [versioned tables](../versioned-tables.md).

**Cost.** Compression for each query that has a journal. The journal still grows with the files. Its format has changed, and no other version reads it.

**Test.** `n25_…` in the catalog.
