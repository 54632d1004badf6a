# rec16: the files that a held cursor's own transaction wrote were not looked after

**How it showed.** A transaction made a table and declared a cursor `WITH HOLD` on it. The table was replaced, and the workers were retired one by one. The cursor failed with XX001.

**Found by** an independent check of clients' records under faults.

**Cause.** A query pins only committed files. Its own transaction's are kept by holding their write open. That kept them on the disks, but once they had left the table
they were purged from the catalog, and so no longer repaired, moved or counted. If the table was dropped before the commit, the commit itself forgot them.

**Fix.** A coordinator's report pins each table that has a file of one of its open writes. It is worked out from the same manifests as the report's horizon, so there is no gap at the commit.
And a commit releases the manifests of only those writes whose files it takes over. The keeper releases the others when they end.

**Cost.** While a write is open, each report goes over the manifests' entries once.

**Tests.** `test_rec16_…` in `tests/bugs/test_retirement.py`, with the drop before and after the commit.
