# sto2: after a pause and a failover, a confirmed commit had no file

**How it showed.** A coordinator was paused between the check of its copies and its commit. The other closed its epoch and deleted the file. The database failed over to a standby
that lacked the closing. The sleeper committed, and the table was XX001.

**Found by** an independent test of stored tables and the catalog.

**Cause.** The closing had no commit id, so no replica could miss it. And a commit that had waited for a new proof did not look at its copies again.

**Fix.** A round that would delete a file only because its epoch is closed first commits, with the epoch still closed. It deletes once a quorum has that commit.
No copy of the database in which the epoch is open can confirm anything after that. A commit also checks its copies again after a new proof.

**Cost.** One commit for each round that deletes such files. They stay while there is no quorum. A failover that loses this commit needs `RECOVER CATALOG`.

**Considered.** To give each closing a commit id. Every restart would then make backups and standbys stale, and two idle primaries would part by themselves, each closing the
other's epoch. It is not enough either: a recovery does not carry the flag, so a recovered catalog would have the commit and an open epoch.

**Tests.** `test_sto2_…` in `tests/bugs/test_failover.py`.
