# g22: `SELECT *` left out the column of a file whose footer was not opened

**How it showed.** 4,200 files arrived at once, and one that was not the newest had a new column. `SELECT *` had its row
without that column. This is what g14 left.

**Cause.** A query waited for at most 4,096 footers, or 256 from a bucket. Workers open the others, and add no columns.

**Fix.** A statement whose answer can depend on the set of columns now reads every footer that has not been read, of the
files that it lists. That is one with a `*`, a `NATURAL` join or a list of aliases, one that names a column with fields or
without a type, and one that names an unknown column (`tables/remote/wanted.rs`). They are read 1,024 at a time, by one
statement at a time, and only a fingerprint of each file is kept.

**Tests.** `test_g22_…` in `tests/bugs/test_files.py`, on a disk and in a bucket.

**Cost.** The first such statement at a coordinator waits for all of those footers, also under `LIMIT`, and so does the
first misspelt name. Each file is read once for this until the coordinator restarts. A table whose columns were declared
pays nothing.

**Tried before.** Opening every footer if a scan has all of its table's columns. Every scan has them all when its files are
listed, so `EXPLAIN SELECT count(*)` made 5,231 requests where it may make 100.

**Second try.** `COPY`, `PREPARE`, cursors, `USING` and `ANALYZE` had the column. But its name was taken for an outer query's
column, or in `GROUP BY` for an alias. So such a bare name, if the table lacks it, now has the footers read too.
`CREATE VIEW` reads no file, and its `*` stands for the columns that the table has by then, however few files are new:
[g24](g24-a-view-of-files-not-yet-read.md).
