# c47: a long series fails with 53200 if it is computed, numbered, of times or beside a column (open)

**How it shows.** `generate_series(1, 3000000) WITH ORDINALITY` is "a row of 45.8 MiB is too large" on 192 MiB. So is such a series with a computed
end, of timestamps, or beside another item of a select list.

**Found by** the fixer of [c46](c46-a-long-series-in-a-select-list.md), as what that fix leaves.

**Cause.** It is made as one list, which must fit a row.

**Tried.** The fix of c46 reads a series of written integers as a table. Two levels of `unnest`, one of starts and one of parts, were
considered and not built: a batch of starts would itself be too large, and the coordinator cannot start again with smaller batches. The operator has to take a series by its bounds.

**Test.** `test_c47_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
