# p57: a short cut from PostgreSQL can cost a coordinator its statements

**How it shows.** Statements fail with 55006 after a cut of 7.5 s, though a lease lasts 10 s. [The independent check](../promise-check-runs.md) met it in `quorum` with seed 48305.

**Cause.** It seems that the renewal waits on its dead connection for all of `TIME_TO_ANSWER`, which is as long as the lease. The test agrees: it
fails when only the open connections go silent, and new ones work throughout.

**Fix.** A renewal's first try waits 3 s for each answer, and so does the `BEGIN` that tries an idle connection. The second try takes a new connection
and the full 10 s, so that a slow server still renews the lease. A renewal whose commit is in doubt is made again. No round trip is added.

**That was half of it.** The test failed once under load. The same thread also reads the roll and the counters five times a second. Its connection is always fresh, so no `BEGIN` tries it,
and those reads still waited 10 s. The test had passed because a query that has just begun changes the coordinator's news, so that a renewal met the dead connection first.
With 3 s of quiet before the cut, the old program fails without any load. Now the first try of every read on that thread waits 3 s.

Hurrying all threads' reads was rejected: a read that needs over 3 s would run twice, and a statement would give up a silent database sooner. So was a second thread
for the renewal, which would keep the lease of a coordinator whose rounds are stuck.

**Test.** `test_p57_…` in `tests/bugs/test_failover.py`.
