# f11: an Iceberg column that only the partition had was NULL

**How it showed.** A file with field ids lacked its identity partition, and gave NULL.

**Cause.** Partition values were used only with a mapping of names.

**Fix.** Every file carries them, and they are used where it lacks the id. Times, bytes and nanoseconds now
have a text too, so those tables are no longer refused.

**Test.** `test_f11_…` in `tests/bugs/`.

**Cost.** The values travel with each file of a partitioned table.

**Second try.** NULL, empty and `'NULL'` as values were right, also under filters, after the column had been widened or
renamed and the partitioning changed.
