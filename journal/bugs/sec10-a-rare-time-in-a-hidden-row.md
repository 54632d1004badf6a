# sec10: a rare time in a hidden or masked value tells of its row

**Found by** the developers of [n10](n10-a-value-that-a-scan-refuses.md)'s fix, in their own tests.

**How it showed.** A Parquet file had DuckDB's `infinity` in a value that a view masks by `CASE`. Which of the reader's conditions got 0A000 told which row had it.
A draft of the fix for [sec11](sec11-a-view-larger-than-the-disks.md) would also have allowed that for hidden rows, with nanoseconds, milliseconds and times outside the day.

**Cause.** A scan's refusals counted only in a view that drops rows.

**Fix.** The scan is [audited](../audited-scans.md) in both kinds of view, for every unit. **Cost.** That page has it.

**Tests.** `test_sec10_…` in `tests/bugs/test_hidden_values.py` and `tests/lake/test_iceberg.py`.

**Second try.** An independent test found sec14.
