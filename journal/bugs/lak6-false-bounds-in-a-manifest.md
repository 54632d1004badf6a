# lak6: false bounds of fastparquet's categories skipped rows in an Iceberg table

**Found by.** An independent test of files, buckets and Iceberg.

**How it showed.** After `add_files`, `k = 9` missed a row that `k + 0 = 9` found.

**Cause.** The manifest had the footer's false bounds, and does not say who wrote the file.

**Fix.** In a table with a mapping of names, which added files need, a manifest's bounds and counts of NULLs are not used. Partitions and footers still rule out rows.

**Cost.** Queries of such a table open files that its manifests would have ruled out.

**Test.** `test_lak6_…` in `tests/lake/test_iceberg.py`.

**On the real writer, after the fix.** A file of fastparquet with a false bound, added by pyiceberg, gave its row.

**Second try.** 342 filters on added files agreed with DuckDB. None had false bounds.
