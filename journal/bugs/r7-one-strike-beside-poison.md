# r7: one strike beside poison ended a simulated query in 40001

**Showed.** Seed 8109333 of the simulator, with poison.

**Cause.** Poison had worn both workers. While one restarted, the other was the only one, so its unrepeatable rows were
read with no second copy. Then it was cut off. Also, two lost outputs of which one was made from the other were looked
at in that order, so the first seemed to have had an effect though the second was about to be made again.

**Fix.** A reader waits for its copies while a worn worker restarts, for 30 s at most. Lost outputs are recomputed from
the latest stage back.

**Test.** `r7_…` in `crates/simulator/src/tests.rs`.

**Cost.** On two workers, a query with unrepeatable rows waits out the other's restart.

**Tried.** Never restarting a worker that holds such rows changed nothing: this one held none.

**Second try.** 112,000 new seeds of the simulator. One ended in 40001 after one strike beside poison: [r12](r12-a-restart-beside-one-fault.md).
