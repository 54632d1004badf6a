# c46: `SELECT generate_series(1, 1000000)` failed with 53200

**How it showed.** "a row of 15.3 MiB is too large", on any cluster.

**Found by** its fixer, while mending [c45](c45-unnest-of-a-long-list.md).

**Cause.** A series in a select list is made as one list, and a query without tables runs on the coordinator, whose rows may have 4 MiB.

**Fix.** A long series of written integers that is the whole select list is read as a table, as in `FROM`.

**Test.** `test_c46_…` in `tests/bugs/test_budgets.py`.

**Cost.** None. **Left:** any other series in a select list, and one in `FROM` that is computed, numbered or of times, is still one
list, which must fit a row. [The documents](../../docs/memory.md#when-memory-is-short) now say so.

**Second try.** A tester found that series of 250,000 to 262,000 steps, which had fitted a list, lost their order in a view and failed as a key. They are lists again.

**Still open:** [c47](c47-other-long-series.md).
