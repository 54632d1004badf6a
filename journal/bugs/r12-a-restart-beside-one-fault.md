# r12: a worn worker's restart and one pause ended a query in 40001

**Showed.** Seed 9222905 of the simulator, with poison.

**Cause.** A worn worker was told to restart, and then committed unrepeatable rows, which were copied. It was let go a second later,
just after the holder of the copy had paused and before anybody had noticed. A restart is put off for such rows, but one that had been
ordered was not.

**Fix.** It is not let go while it is pinned for such rows.

**Test.** `r12_…` in `crates/simulator/src/tests.rs`.

**Cost.** Such a restart can take up to the 25 s of a drain. The wait has an end, so a query that outlasts it can still meet a restart and a
fault at once. That is [trouble with two workers](../../docs/failures.md#the-one-exception).

**What is left** is shown by `test_r12_…` in `tests/bugs/test_open_limits.py`, with `-m long`, which is expected to fail.
