# c47: a long series fails with 53200 if it is computed, numbered, of times or beside a column (open for two side by side)

**How it shows.** `generate_series(1, 3000000) WITH ORDINALITY` is "a row of 45.8 MiB is too large" on 192 MiB. So is such a series with a computed
end, of timestamps, or beside another item of a select list.

**Found by** the fixer of [c46](c46-a-long-series-in-a-select-list.md), as what that fix leaves.

**Cause.** It is made as one list, which must fit a row.

**Tried.** The fix of c46 reads a series of written integers as a table. Two levels of `unnest`, one of starts and one of parts, were
considered and not built: a batch of starts would itself be too large, and the coordinator cannot start again with smaller batches. The operator has to take a series by its bounds.

**Fix.** The two levels were built after all (`dialect/src/series.rs`), since they need no new operator: one `unnest` yields the bounds of parts of 8,192 items, and a second their items.
A projection on a worker now cuts a batch whose results would be too large, and the coordinator [gives it few rows](c34-small-rows-on-the-coordinator.md).

**What failed.** At first 600,000 items under an `OFFSET` took over 40 s. The guard before an `unnest` made the attempt start again with batches of a few rows, though that operator minds its own bytes.

**Cost.** Each computed series takes one more `unnest`, also a short one, and is first estimated at 16 items and not 4. It was not timed.

**Open.** Two different series in one select list are still whole lists. Their parts would have to be padded side by side, which was not tried.
So is a series that steps by days or months, which fits a row for about a thousand years.

**Tests.** `test_c47_…` in `tests/bugs/test_remainders.py` and `test_long_series.py`, of which one is expected to fail. Nobody but its fixer has tried to break it yet.
