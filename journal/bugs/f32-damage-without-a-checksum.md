# f32, L22: damage in a Parquet file without checksums changed rows (open where nothing can tell)

**How it showed.** One bit was flipped in a plain page that has no checksum, and 40 was read as 41. One bit in the bounds of
our own export made a filter miss its row.

**Cause.** Nothing was held against the decoded values. The format has no checksum for a footer or for the indexes of pages.

**Fix.** `scan/claims.rs` holds each value of a column that is not nested against its chunk's bounds, and counts its NULLs.
Only statistics by which rows would be skipped are used, so a file that this refuses would give some filter a wrong answer.
An export now has checksums of its footer and of its indexes, in 20 bytes before the footer (`storage/seal.rs`).

**Test.** `test_f32_…` in `tests/bugs/test_limits.py` and `test_files.py`. The 74 files of apache/parquet-testing that we
tried give as many rows as before, and only its two with false checksums are refused.

**Cost.** Two comparisons for each value of an external file, or for each entry of a dictionary. A file whose writer got
its statistics wrong in a way that we do not know now fails with `XX001`, where a scan without a filter was right.
Format: the 20 bytes, which pyarrow and DuckDB pass over.

**No fix is possible for the rest.** Flip the last bit of 20 in pyarrow's file of 10, 20, 40, and it is byte for byte pyarrow's file of
10, 21, 40. A reader must give both the same rows, or refuse both, and so all that pyarrow writes by default.
`test_f32_only_a_checksum_finds_damage_that_makes_another_valid_file` shows that, and `docs/lake.md` states it as a limit. CSV is no different.

**Second try.** No valid file was refused of eight with NaN, -0, the highest unsigned numbers, very long strings, far
times and a dictionary with unused entries, written by pyarrow in seven ways and by DuckDB.
One bit at a time was flipped at 500 places in two of our own exports, of the coordinator and of a worker. 499 were errors, and one
changed no row.

**What is left** is shown by `test_f32_…` in `tests/bugs/test_open_limits.py`, which is expected to fail.
