# c2: a wide zstd file took a worker past its budget

**How it showed.** Eight scans of a file of 3,500 zstd columns took a worker of 512 MiB past that, or restarted it.

**Cause.** Each column chunk had its own zstd context. Those lie on the heap of C, which the allocator does not count.

**Fix.** There is one context for each thread. A page is decompressed in one call, straight into a counted buffer, so the context
needs no window and does not grow, however many columns or leaves a file has. The other codecs are written in Rust, and are counted.

**Test.** `test_c2_a_wide_zstd_file_keeps_the_budget`, and `test_c2_a_small_worker_reads_a_wide_zstd_file`.

**Cost.** None.

**Second try.** Four scans at once of 3,000 columns with gzip, brotli and lz4 peaked at 214 of 384 MiB, with
no restart.

**Third try.** Six scans at once of 3,500 leaves in 35 structs, at zstd's level 22, peaked at 341 of 384 MiB.
