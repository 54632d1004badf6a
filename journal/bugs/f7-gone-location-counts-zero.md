# f7: a table whose location was gone was empty to a query of one partition

**How it showed.** `WHERE day = 1` counted 0 where the whole table failed with `58P01`.

**Cause.** A search that prunes never checked that there was any file.

**Fix.** If it finds nothing, it looks at one file that the table is remembered to have, and failing that
lists all.

**Test.** `test_f7_…` in `tests/bugs/`.

**Cost.** One more look for a query of an empty partition, and a whole listing if no file is remembered.

**Second try.** Two levels of partitions under six conditions, with only a hidden file or a folder's mark left, on a
disk and in a bucket: always `58P01`.
