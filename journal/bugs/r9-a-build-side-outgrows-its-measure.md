# r9: a build side that was made again could be larger than its measure

**Showed.** In 57 of 60,000 simulated runs with a volatile filter and one crash, a join was given more build rows than
its task said. No answer was wrong.

**Cause.** An unrepeatable output that nobody had read was replaced by a larger one, after its readers had been
launched. A worker reserves a broadcast's memory by that size, and `broadcast_limit` is held against it.

**Fix.** The ledger adds the growth to every join that reads the output, also through relays. A side that passes the
limit is built by each task, where it can spill.

**Test.** `r3_r8_and_r9_…` in `crates/simulator/src/tests.rs`. **Cost.** None.

**Second try.** 112,000 new seeds of the simulator, each also with hazards and draws. None of those failed.
