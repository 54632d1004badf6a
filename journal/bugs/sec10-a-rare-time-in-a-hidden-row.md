# sec10: a rare time in a hidden row tells of that row (open)

**How it shows.** A Parquet file has DuckDB's `infinity` in a column of nanoseconds or milliseconds, or a time outside the day, in a row that a view hides.
Which of the reader's conditions get 0A000 gives that row's other values.

**Found by** the developer who mended [n10](n10-a-value-that-a-scan-refuses.md), of which it is the remainder.

**Cause.** The scan refuses such a value, and the reader's conditions choose the rows that it sees.

**Tried.** To compute apart every view that uses such a column closed it. But pandas writes nanoseconds by default, so lookups in ordinary large views then failed with 53100, and that was undone.
To read the value would give a wrong one: a timestamp of nanoseconds has no infinity here. Not tried: to defer the scan's error with its row.

**Test.** `test_sec10_…` in `tests/bugs/test_hidden_values.py` is expected to fail.
