# g22: `SELECT *` leaves out the column of a file whose footer was not opened (open)

**How it showed.** 4,200 files arrive at once, and one that is not the newest has a new column. `SELECT *` has its row
without that column. This is what g14 left, and `docs/lake.md` admits it.

**Cause.** A query waits for at most 4,096 footers, or 256 from a bucket. Workers open the others, and add no columns.

**Test.** `test_g22_…` in `tests/bugs/test_files.py`, expected to fail.

**Tried.** Opening every unknown footer if a scan has all of its table's columns. That found the column. But every scan has
them all when its files are listed, so `EXPLAIN SELECT count(*)` made 5,231 requests where it may make 100. It was undone.

**Left to try.** The same, for a statement or a view that has a `*`, and in `Tables::grow` for an unknown name.
