# c33: a table of text that compresses well could not be written

**How it showed.** `CREATE TABLE … AS SELECT repeat(pad, 300)` of 20,000 rows failed with 53200 on 192 MiB.

**Cause.** A row group ends when the Parquet writer says that it holds too much. That counts compressed pages by their length, but
leaves those of the second version in buffers of their uncompressed size. So nearly all of the memory was unreserved.

**Fix.** Each page is copied into a buffer of its own size (`write/pages.rs`).

**Test.** `test_c33_…` in `tests/bugs/test_budgets.py`.

**Cost.** One more copy of what a stored file holds.

**Second try.** Long repeated texts, bytes, arrays and structs were stored, and exported by workers and by the coordinator,
on 192 MiB. None failed.
