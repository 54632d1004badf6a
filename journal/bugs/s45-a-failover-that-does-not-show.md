# s45: after a failover that it cannot see, a coordinator can give an old answer (open)

**How it shows.** An `INSERT` is confirmed at one coordinator, which dies. The database, which hides its timeline, fails over to a standby that lacks
the commit. Another coordinator, which never saw it, answers without the row until its next round. By reading, so it does if the server claims a
synchronous standby and fails over to another. That case has not been run.

**Found by** the fixer of [s42](s42-a-lost-commit-that-one-coordinator-never-saw.md), as what that fix leaves.

**Cause.** Such a coordinator knows of a failover only by the timeline, and of the lost commit only from the disks, in its next round.

**Tried.** The fix of s42 was the attempt, and covers servers that show their timeline. With s41, a change that is made meanwhile is not confirmed.
Nothing more was tried for the answers.

**Test.** `test_s45_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
