# p20, L10: `observed_rows` could be a projection

**How it showed.** A pivot whose reason said "on course for N" had N in `observed_rows`.

**Cause.** A trigger had one size, which served both to weigh the surprise and for the log.

**Fix.** The surprise is weighed by the projection, and the trigger has the count so far. Its estimate is what was expected
of that same part, so the two still compare. Where several small errors cause a pivot together, it has the count that
was furthest off since the last review. The projection is in the reason.

**Tests.** `test_p20_…` in `tests/bugs/test_limits.py` and `tests/bugs/test_history.py`.

**Cost.** In those rows `estimated_rows` is that of a part. The bytes of rows that were not written are still their number times an estimated width.

**Tried.** With the count that was furthest off in the whole query, seed 9179890 of the simulator had one count in the
log for two swaps.
