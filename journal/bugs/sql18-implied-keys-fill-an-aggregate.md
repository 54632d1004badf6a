# sql18: a small `string_agg` of a column's items runs out of room

**Found by** an independent test of SQL and the clients.

**How it showed.** At 256 MiB, 600,000 items of one character fail with 53200. From a flat table they work.

**Cause.** Since sql9, the row id and the position travel with each value in the aggregate's one row of state.

**Fix.** An `array_agg` or `string_agg` in the order of other keys is one aggregate that sorts its own records (`aggregates/ordered.rs`). When memory is short, it sorts them on disk
as `median` does, and appends each value to the result. So no row holds the keys. This replaces the function `sort_records` and the ranks of [c48](c48-aggregates-of-a-sorted-subquery.md).

Two steps were considered and not built: a window that numbers the rows, and an aggregate for each few thousand. Every ordered aggregate would pay for that window.

**Cost.** A group that is too large for a row runs again, with a sort on disk. Nothing was timed.

**Test.** `test_sql18_…` in `tests/bugs/test_items_and_parameters.py`.

**Second try,** by an independent test of this fix. It held. In one run each over 8 million rows, on workers that a panic had shrunk, an ordered `string_agg` took 11 s for 2.5 s, and 11 s for 5.6 s.
