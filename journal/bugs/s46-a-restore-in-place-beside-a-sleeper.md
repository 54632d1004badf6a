# s46: a coordinator that sleeps through a restore in place mixes two catalogs

**How it shows.** One of two coordinators is paused with its connections open. The catalog's tables get their earlier rows back, inside the same
database, and the other coordinator accepts that and goes on. When the sleeper wakes it still has a table and a row that were given up, and lacks a
new table. In s39 the same state also sent an `INSERT` into the wrong table and deleted confirmed files. That was not looked for here.

**Found by** the fixer of [s39](s39-a-coordinator-slept-through-a-failover.md), as what that fix leaves.

**Cause.** A process looks for a loss when the server's run is new to it, or a counter is lower than it has seen. Here the run is the same, and the
counters have caught up.

**Fix.** The second rule of [the quorum](../catalog-quorum.md): a random id for each commit. A sleeper that never saw the lost commit is held by the third, since its lease has lapsed.

**Tests.** `test_s46_…` in `tests/bugs/test_remainders.py`, and `tests/test_catalog_quorum.py`, where the old program let the sleeper insert into a table that was gone.

**Second try.** By reading only: the log of commits and the end of a period leave no gap but the one that `docs/catalog.md` lists, a restore under coordinators that run.
