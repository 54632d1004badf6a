# f9: two scans of an Iceberg table read one scan's files

**How it showed.** With `total-records` too low, a self-join with two filters lost all rows.

**Cause.** A list that had as many rows as the summary was taken for the whole table, and shared.

**Fix.** Only a scan with no predicate has the whole table. The summary only estimates.

**Test.** `test_f9_…` in `tests/bugs/`.

**Cost.** A filtered scan that keeps every file no longer counts the table for `system.table_statistics`.

**Second try.** `tests/fuzz/bounds.py` forges every total of the summary, too low and too high. No filter gave other
rows.
