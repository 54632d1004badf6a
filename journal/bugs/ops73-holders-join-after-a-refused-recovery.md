# ops73: the first `ACCEPT` gave up what workers had that joined after a refused `RECOVER`

**Found by** an independent test of [ops69](ops69-a-given-up-worker-outweighs-the-cluster.md)'s first fix.

**How it showed.** As ops69, but only one of the three workers with the later history was up for `RECOVER`. The others joined, and the first `ACCEPT` gave up a confirmed row.

**Cause.** Only `RECOVER` counted the workers that had the refused history, and one passed for a trial's.

**Fix and cost.** Those of ops69's second fix: they are no longer counted.

**Test.** `test_ops73_…` in `tests/bugs/test_doubtful_recoveries.py`. Nobody but its fixer has tried to break the fix.

**Since then,** [ids have replaced these rules](../identity.md), and their tests have been merged.
