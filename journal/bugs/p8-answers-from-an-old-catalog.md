# p8: a coordinator with an old catalog gave old answers

**How it showed.** With an old catalog and the holders not yet back, a confirmed row was missing. A replaced
view and a revoked right came back even with all workers there.

**Cause.** Only writes to stored tables left a stamp, only their holders were told, a failure to tell them was
ignored, and any one disk was believed.

**Fix.** Every change to a table, a view or a user leaves a stamp. Before it is confirmed, the stamp is synced
in the coordinator's own folder, on the holders, and on most disks that serve. A coordinator with its own
record knows an old catalog by itself. Without one, or with a copy of one, it waits for most known disks.
Until then, and while a witness is ahead, it answers only an administrator's look at the nodes. A process that
sees the catalog's counters go back, as after a failover to a standby that lagged, starts again and is then
checked in the same way.

**Test.** `test_p8_…` in `tests/bugs/test_promises.py` and `test_catalog.py`.

**Cost.** A commit is sent to every disk and waits for most, and syncs one more file. An old catalog now stops
external tables too. The first start after an upgrade, or with an emptied folder, needs most of the disks or
`ALTER SYSTEM ACCEPT CATALOG`. The coordinator's folder has a new file, `stamp`.

**Tried.** Majorities of the disks alone would always overlap, but a cluster of two could then either not
change a view or not restart its coordinator with one worker down. So the coordinator's folder is a witness.
What stays out of reach is a rollback of that whole disk, block by block, while all workers that were told are
away.

**Second try.** With a catalog from before a transaction that changed only a view, and an emptied coordinator, queries,
`EXECUTE`, `COPY` and DDL were refused. But Flight SQL's `GetTables` still answered from it. It now waits for the catalog too.
