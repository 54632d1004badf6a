# r7: one strike beside poison ends a simulated query in 40001

**Showed.** Seed 8109333 of the simulator, with poison. It is open, and its cause is not known.

**Tried.** It fails just the same if workers that hold unrepeatable rows are never told to restart, so c10's
fix does not seem to be the cause.

**Test.** `r7_…` in `crates/simulator/src/tests.rs`, which is expected to fail.
