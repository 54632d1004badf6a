# ops63: only one run of one coordinator remembered a refused `RECOVER`

**Found by** an independent test of the fixes to recovery.

**How it showed.** The first `ACCEPT` at another coordinator, or after a restart, gave up confirmed rows that `RECOVER` had just left.

**Cause.** [ops54](ops54-a-recovery-refuses-renamed-workers.md) kept its doubt in memory.

**Fix.** It is a counter in the catalog. The `ACCEPT` that it stops clears it, and so does a proof.

**Cost.** Each proof reads one more counter.

**Test.** `test_ops63_…` in `tests/bugs/test_doubtful_recoveries.py`.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
