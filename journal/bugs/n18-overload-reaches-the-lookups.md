# n18: under overload the coordinator grew to 256 sandboxes, and lookups waited behind them

**Found by** a test of 600 users under load. A burst of 100 statements on one core started 88 sandboxes.

**Cause.** A statement that found no idle sandbox started one, which took the core from those that would have come free.

**Fix.** `sandbox/gate.rs` lets a statement start a sandbox only while fewer than two a core want one. The others wait for an idle one, users in turn. The watchdog reads from `/proc` which statements are
blocked, or have had 0.1 s of processor time. Those do not count, so a slow listing, an unread result or a heavy statement shuts nobody out.

**Not chosen.** Permits that lapse by the clock lapse all the sooner on a starved core. Permits for idle sandboxes too would bound the rate of statements that wait for a bucket.

**Cost.** Each statement takes one more lock. A sudden crowd of blocked statements gets two new sandboxes a core in each 20 to 40 ms.

**Left.** A smaller load of the same mix, drawn for 600 users, was run for 15 s at twice the capacity, with the quick build on a busy machine. All 417 answers were right, at 103% of the capacity.
But lookups took 6 s at the median and 25 s at the 99th percentile. None was refused, since the queue holds 1,000. Where they wait was not measured.

A lower limit would refuse a burst that a faster cluster clears in a second. Keeping slots or planning time for short queries is a feature, and was not tried.
A query is also still planned before a full queue refuses it, since only planning tells whether it needs a place.
`test_n18_…` in `tests/bugs/test_peak_hour.py` is that load, with `-m long`, and is expected to fail.

**Tests.** `test_n18_…` in `tests/bugs/test_overload.py`, and `n18_…` in the gate.

**Second try,** by an independent test. The fix held, but was tried only lightly.
