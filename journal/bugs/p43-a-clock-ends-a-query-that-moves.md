# p43: a coordinator whose clock was ahead cancelled the queries that it took over

**How it showed.** Under clocks that jump by up to two days, two queries that had moved got 57014 after a few seconds.

**Found by** the promise check, `coordinators` with seed 6030.

**Cause.** Since g13, a query that moves has only the time that is left. That was reckoned from the time in its row, by one
coordinator's wall clock, and the present, by another's.

**Fix.** Each coordinator notes when it first saw a query in the roll, by its monotonic clock, and takes off the time since then.

**Test.** `test_p43_…` in `tests/bugs/test_clocks.py`. Those of g13 still pass.

**Cost.** A query gains up to a round of the roll, 0.2 s, in all. A coordinator that started later than the query counted from its own start, which was [rec35](rec35-a-rolling-restart-reset-a-time-limit.md).
