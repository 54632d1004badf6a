# c14: `COPY … TO` one wide Parquet file grew the coordinator without bound

**How it showed.** 2,000 columns gave row groups of 32 rows, and 1.9 GiB of metadata.

**Cause.** The empty dictionaries of so many columns filled a row group's share, so each batch ended one. The
metadata of finished groups was counted nowhere.

**Fix.** A file of over 256 columns has no dictionaries. The metadata counts toward the coordinator's memory
for exports, and a worker begins another file when it has 8 MiB.

**Test.** `test_c14_…` in `tests/bugs/`.

**Cost.** Such wide files are larger, also in stored tables. One file whose footer would pass that memory
fails with `53200`.

**Second try.** Three exports at once of 1,500 columns, a folder and a stored table of them and of 2,500 leaves in
structs. The coordinator peaked at 539 MiB, and the workers kept their budget.
