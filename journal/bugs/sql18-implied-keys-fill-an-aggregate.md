# sql18: a small `string_agg` of a column's items runs out of room

**Found by** an independent test of SQL and the clients.

**How it showed.** At 256 MiB, 600,000 items of one character fail with 53200. From a flat table they work.

**Cause.** Since sql9, the row id and the position travel with each value in the aggregate's one row of state.

**Open.** No fix has been tried. Dropping the keys would bring back sql9's wrong answers, so the values have to be sorted before they are collected.

**Test.** `test_sql18_…` in `tests/bugs/test_items_and_parameters.py`, expected to fail.
