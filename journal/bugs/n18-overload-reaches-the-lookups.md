# n18: under overload the coordinator grew to 256 sandboxes, and lookups waited behind them

**Found by** a test of 600 users under load. A burst of 100 statements on one core started 88 sandboxes.

**Cause.** A statement that found no idle sandbox started one, which took the core from those that would have come free.

**Fix.** `sandbox/gate.rs` lets a statement start a sandbox only while fewer than two a core want one. The others wait for an idle one, users in turn. The watchdog reads from `/proc` which statements are
blocked, or have had 0.1 s of processor time. Those do not count, so a slow listing, an unread result or a heavy statement shuts nobody out.

**Not chosen.** Permits that lapse by the clock lapse all the sooner on a starved core. Permits for idle sandboxes too would bound the rate of statements that wait for a bucket.

**Cost.** Each statement takes one more lock. A sudden crowd of blocked statements gets two new sandboxes a core in each 20 to 40 ms.

**Left.** The load of 600 users was not run again, so how long lookups now wait at twice the capacity is not known. A query is still planned before a full queue refuses it.

**Tests.** `test_n18_…` in `tests/bugs/test_overload.py`, and `n18_…` in the gate.

**Second try,** by an independent test. The fix held, but was tried only lightly.
