# ops12: a draining replica left without handing over, and all changes stopped

**How it showed.** Workers were replaced one by one under new names, or one got SIGTERM while another paused. It exited with 0 while the set still needed it.

**Found by** an independent test of the operator's tools.

**Cause.** It was let go after one review of the set, whatever came of that, and after 5 s in any case.

**Fix.** It is held, up to its own `--drain-seconds`, while `ReplicaSet::awaits_handover` holds: the others are no quorum without it, and would be one of the next set once
the workers that are silent or joining serve. A drain that no wait can help leaves at once.

**Cost.** Such a drain takes longer.

**Not changed.** The first report drained one of only two workers, and expected the other to go on alone. That is what lost a confirmed change in
[n5](n5-drains-leave-one-replica.md), and the two cannot be told apart. Going down to one worker takes `RETIRE`, with or without a pause.

**Tests.** `ops12_…` in `crates/replication/src/replica_set.rs`, and `test_ops12_…` in `tests/bugs/test_retirement.py`.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
