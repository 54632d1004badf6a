# n18: at twice the capacity lookups wait a minute, and the coordinator grows to 256 sandboxes (open)

**Found by** a test of 600 users under load. A burst of 100 statements on one core starts 88 sandboxes.

**Cause.** A statement that finds no idle sandbox starts one, which takes the core from those that would have come free. A query is planned before it can be refused.
Memory is bounded, but only by 256 sandboxes, about 4.8 GiB.

**Considered, and not built.** Fewer sandboxes for fewer cores would let slow listings and unread results shut everybody out. Permits that lapse after a while avoid that,
but lapse all the sooner on a starved core, or else let one user delay all others. A gate must know which sandboxes are waiting for a core, and needs measuring under load.

**Test.** `test_n18_…` in `tests/bugs/test_overload.py`, which is expected to fail.
