# c35: `ORDER BY` a long text ran out of memory

**How it showed.** 6,000 rows ordered by a key of 64 KB failed with 53200 on 192 MiB.

**Cause.** A task that writes sorted runs keeps 64 keys of each, from which the ranges of the next stage are cut. It kept them
whole and unreserved. With long keys that was a quarter of its output, or all of it.

**Fix.** A sample is the first KiB of its key. When a task has 4,096, neighbours are merged.

**Test.** `test_c35_…` in `tests/bugs/test_budgets.py`.

**Cost.** Keys that agree in their first KiB are sorted by one task.
