# f30: damage in our own Parquet exports was silent

**How it showed.** One flipped bit changed a sum.

**Cause.** The `parquet` crate writes no page checksums.

**Fix.** `write/checksums.rs` lets it write each row group in memory, and copies the pages out with a CRC in
each header. pyarrow verifies them.

**Test.** `test_f30_…` in `tests/bugs/`.

**Cost.** Two more copies of each row group, and groups of about 16 MiB in place of 32. Format: exports have
page checksums.

**Second try.** Each bit of the page headers and of both ends of an export was flipped in turn. Of 1,576 files, 1,337
were refused and 239 gave the right rows. The footer was not covered (f32).
