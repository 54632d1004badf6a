# s39: a coordinator that slept through a failover mixed two catalogs, and deleted confirmed files

**How it showed.** One of two coordinators was paused while PostgreSQL failed over to a standby that lagged. If the standby lacked only repairs, nothing was
refused. The sleeper then left out rows that had been confirmed since, and as the keeper deleted their files. If the catalog had been accepted, it showed
one table's rows for another's, and its `INSERT` went into the wrong table.

**Found by** a tester of the operator's tools.

**Cause.** A process knew of a loss only by a counter that was lower than it had seen. The other coordinator had given the same revisions out again before the
sleeper looked. Its caches ask only for what is newer than they are, so they kept what was lost, and never read what had taken its place.

**Fix.** A connection knows its server's run, by the time of its start and the database's OID. Before a process does anything in a run that is new to it,
it records the counters that the run began with, unless another has. If any run that it has missed began below what it has seen, it starts again. A counter
that was read to fill a cache counts as seen.

**Tests.** `test_s39_…` in `tests/bugs/test_failover.py`.

**Cost.** The migration `server-runs`, with six rows for each start of the server. One more round trip for a new connection.

**Tried.** To start again at every new timeline would also end the connections of a failover that lost nothing. It would miss a server that hides its timeline,
and a disk that is rolled back.

**Left.** Tables that are dropped and restored inside one database, while a coordinator sleeps with its connections open, are in the same run.

**Second try.** Under checked load, a coordinator slept through four failovers to a standby that lagged, and the server was restarted or lost a
backend eleven times. No confirmed row was missing, and no answer was wrong.

**Mended later:** [s46](s46-a-restore-in-place-beside-a-sleeper.md).
