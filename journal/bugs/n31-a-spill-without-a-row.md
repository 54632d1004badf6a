# n31: a spill had no row in the adaptation log

**Found by** an earlier reading of the recovery code.

**How it showed.** An attempt spills, and fails or is dismissed before its next heartbeat. With `adaptive` off, no heartbeat was looked at.

**Cause.** Spills were read only from the counts of attempts that the planner still followed, or that committed. A try that ran out of memory also lost its counts.

**Fix.** Each report of an attempt's usage names the joins that have spilled in any of its tries, and its last report has that whatever the outcome. The scheduler journals the first of each join, so a replay has the same log.

**What remains.** Nobody hears of a spill in the last moment before its worker dies or its query ends. To log that, a task would have to wait for the catalog before it spills.
Such an attempt has given the answer no row: an output is used only after its commit, which carries its spills.

**Cost.** A field more in workers' reports, and a new last variant of the journal's entries. Earlier journals replay as before.

**Tests.** `n31_…` in `crates/simulator/src/tests/stories.rs`, and `test_n31_…` in `tests/test_memory.py`.
