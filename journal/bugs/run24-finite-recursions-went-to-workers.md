# run24: a finite recursion of no table took hundreds of times as long

**Found by** an independent test of the fix of [run23](run23-a-joined-recursion-of-no-table.md), which had made it.

**How it showed.** With a join or a subquery and a `LIMIT`, a recursion of many rounds took 13 s, where it had taken 0.06 s.

**Cause.** That fix sent every such query to the workers, where each round is scheduled.

**Fix.** Only a recursion that cannot end by itself is sent there.

**Cost.** One that is endless though it has a condition is run23 again.

**Test.** `test_run24_…` in `tests/test_early_limits.py`.
