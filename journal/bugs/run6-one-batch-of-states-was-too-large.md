# run6: many `DISTINCT` counts or medians in one select list failed on a small table

**Found by** an independent test of the core.

**Showed.** On workers of 192 MiB, 99 medians of 120,000 rows failed with 53200, "a row of 6.2 MiB is too large". So did 24 `DISTINCT` counts.

**Cause.** A partial aggregate works in portions, so that a group's states fit in a row. But a portion always took its first batch whole.
With only that mended, the medians filled the disk and the counts ran out of memory: the final aggregate sorts a row for each value, which had two columns for every call.

**Fix.** A batch that is too much for any portion is cut, and its part is weighed again, down to one row.
In the final aggregate, calls of one type and order share a column of values, and all counts are one list.

**Cost.** More rows of states, only where one batch fills half of a row's limit.

**Test.** `test_run6_…` in `tests/bugs/test_budgets.py`.
