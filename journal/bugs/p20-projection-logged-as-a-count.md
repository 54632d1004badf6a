# p20, L10: `observed_rows` can be a projection (open)

**How it showed.** A pivot whose reason says "on course for N" has N in `observed_rows`. The count so far is only in the
reason.

**Cause.** A trigger has one size, which serves both to weigh the surprise and for the log.

**Tests.** `test_p20_…`, expected to fail.

**Tried.** Only read. Logging the count so far would set it beside an estimate of the whole, and the console draws the
two as one misestimate. A pivot that several small errors cause together has no single count. A fix needs a column for
the projection, and a trigger that has both. No answer depends on it.
