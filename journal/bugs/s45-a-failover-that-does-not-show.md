# s45: after a failover that it cannot see, a coordinator can give an old answer

**How it shows.** An `INSERT` is confirmed at one coordinator, which dies. The database, which hides its timeline, fails over to a standby that lacks
the commit. Another coordinator, which never saw it, answers without the row until its next round. By reading, so it does if the server claims a
synchronous standby and fails over to another. That case has not been run.

**Found by** the fixer of [s42](s42-a-lost-commit-that-one-coordinator-never-saw.md), as what that fix leaves.

**Cause.** Such a coordinator knows of a failover only by the timeline, and of the lost commit only from the disks, in its next round.

**Fix.** The third rule of [the quorum](../catalog-quorum.md): every new run of the server needs a proof from the replicas, whatever the server says of itself.
The case of a synchronous standby was then run too, and showed the bug.

**Tests.** `test_s45_…` in `tests/bugs/test_remainders.py`, and `tests/test_catalog_quorum.py`.

**Second try.** The rule was read, and no gap was found in it. The proof does not cover the journals
of queries, which [p55](p55-a-takeover-from-half-a-journal.md) now allows for. Failovers were run only in p55's and p30's tests.
