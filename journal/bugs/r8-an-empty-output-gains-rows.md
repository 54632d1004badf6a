# r8: one lost worker ended an outer join whose slice had rows and no marks

**Showed.** In the simulator, a `FULL JOIN` above a volatile filter ended in 40001 after one crash.

**Cause.** An output with no rows is never lost, and the planner passed over it, or pruned what would read it. But the
slice was made again for its other output, and the empty one then had rows. All that could be done was to start over.

**Fix.** An exchange knows if an empty output can gain rows in that way. It is then read like any other, so its slice's
other output is copied first.

**Test.** `r3_r8_and_r9_…` in `crates/simulator/src/tests.rs`.

**Cost.** Nothing is pruned for the emptiness of such an exchange.

**Second try.** 112,000 new seeds of the simulator, each also with hazards and draws. None of those failed.
