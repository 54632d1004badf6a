# cli46: a Go handle was refused for as long as other clients rolled back lost blocks

**Found by** an independent test of the fix of [cli42](cli42-a-waiting-write-after-its-rollback.md), which caused it.

**How it showed.** After a reconnection, an old handle got 25P02 on every try, well past 10 s.

**Cause.** Each change of the count of removed doubts cost one more refusal, with no limit.

**Fix.** Those refusals end with the others, 10 s after the first. **Cost.** None.

**Test.** `test_cli46_…` in `tests/bugs/test_flight_transactions.py`. **Second try.** None yet.
