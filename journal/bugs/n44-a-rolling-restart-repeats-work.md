# n44: a rolling restart repeats work of a query that outlasts the drain (open: it needs a feature)

**How it shows.** On five workers, [8 to 37% of a query's work](../false-alarms.md) was done again. The answer is right.

**Found by** the benchmark of recovery.

**Cause.** A drain lasts 25 s at most, and a worker's outputs go with its process.

**Why it stays.** They would have to be handed to other workers, or be taken up again after the restart. A restart may cost time, so no promise is broken.

**Test.** `test_n44_…` in `tests/bugs/test_open_limits.py`, with `-m long`, expected to fail.
