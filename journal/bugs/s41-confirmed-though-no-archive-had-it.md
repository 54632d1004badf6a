# s41: a commit was confirmed though no archive had it, if the database died just after it

**How it showed.** PostgreSQL crashed under six writers, and was lost. One `INSERT` had been confirmed some seconds after the crash. `RECOVER CATALOG` failed,
since the witnesses were ahead of every archive, and `ACCEPT CATALOG` gave the row up.

**Found by** a tester of the operator's tools.

**Cause.** A record for an archive is read from the database after the commit. If that read failed, the disk was blamed, and the next one asked. Once no disk was
left, the commit went without, as it may on a full cluster.

**Fix.** A failure of the catalog is told from one of a disk. The commit waits up to 45 s for the database, and then ends in 08007. No witness is told of a
commit that the catalog did not yield, by the commit itself or by a round.

**Test.** `test_s41_…` in `tests/bugs/test_failover.py`.

**Cost.** A write that commits just before a long outage of the database waits it out, or ends in doubt, where it used to be confirmed.

**Second try.** The SQLite file was deleted under six writers nine times, and PostgreSQL failed over to a lagging standby under load sixteen times. No
confirmed change was missing after RECOVER CATALOG, and no acceptance was needed.
