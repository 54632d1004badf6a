# n14, rec12: a long query never ended while workers stalled in turn

**Found by** a study of long queries under faults, and again by an independent test of clients under load.

**Showed.** One worker after another paused for 1.5 s in every 5. A join of 17 s had not ended after 180 s, nor a window of 12 s after 90.

**Cause.** After 0.75 s of silence the scheduler treated a worker as dead. It cancelled its attempts and all readers of its outputs, and had the outputs deleted.
So a slice longer than the gap never ended, and each stall undid the worker's whole share. A stall of over 2 s also failed the reads, which excluded the holder.

**Fix.** Suspicion starts work, and only certainty destroys it. [`late_holders.rs`](../../crates/scheduler/src/execution/late_holders.rs) has the rules, and
[the design](../recovery-by-cost.md#what-was-built) the choices and the wrong turns. Workers that are called slow or cut off take the same path.

**Cost.** If the worker never comes back, a reader that had worked for a time waits as long again before it is made anew. After a false alarm, that query
is slower to recompute. A replaced output takes its room until older attempts have ended. Workers obey one new order, `Await`.

**Tests.** `test_n14_…` and `test_rec12_…` in `tests/bugs/test_stalls.py`, the `n14_…` stories, and one in the transport.
`simulate_stalls` came first. Its readers need their outputs until they end, two copies of an output are read at once, and each run has a deadline. All stalls together
excuse no more than one fault does. Over a quarter of its first seeds hung or failed under the old scheduler.

**Second try,** by an independent test of the core. No row was wrong in 14 long writes, exports and scans under stalls in turn, 134 volatile queries under 172 stalls and 13 kills, or a recorded load
with 305 stalls, in turn or just after a pivot. No stall was aimed at a relay or a spill. It found [run11](run11-a-worker-that-only-wakes-for-moments.md) and [run12](run12-a-minutes-wait-after-a-false-alarm.md).
