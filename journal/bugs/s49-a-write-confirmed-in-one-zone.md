# s49: a write was confirmed with all its copies in one zone

**How it showed.** With zone b paused, an insert succeeded. Zone a was then lost, and the table failed with 58030, though the catalog was whole.

**Cause.** A write preferred another zone, and made do with any worker.

**Fix.** If the disks that are not retiring are in two zones or more, each file of a write must be in two. The write waits as it does for a worker, and then
fails with 53000. A worker that has not joined since the coordinator started may be in any zone, and counts as in its own.

**A trap.** The catalog forgets a disk that has been away for 10 s once repair has copied its files, and repair does use one zone if it must. So the
lost zone would have been forgotten while the write waited. Its disks now stay listed until they return or are retired.

**Not built:** an option to write into one zone as before. Retiring the lost zone's workers says the same, once, and `ALTER WORKER … RESUME` takes it back.

**Tests.** `tests/bugs/test_zones.py`. [m1](m1-zone-of-many-workers.md)'s test lost one of two zones, and now has a third.

**Cost.** A cluster of two zones stops writing while one is away.

**Second try.** A cluster of one named zone refused every write if its coordinator started while a listed worker was away, which `40717ff6` did not.
No new record was needed. The catalog's replicas have their zones recorded, and are in two zones whenever the workers are. So a worker that has not joined counts
by its zone there, or else not at all. Seven workers in two zones lost the larger zone for good: `ACCEPT CATALOG`, four retirements, a write and a recovery all worked.

What is left is the first start after an upgrade, since earlier versions recorded no zone. A replica that has never joined the new version counts as in a zone of
its own, until it joins, is replaced or is retired. Once it is replaced, its zone is not waited for.

**That remainder stays open.** Nothing that an earlier version stored says which zone an absent worker is in. To assume the zone of the others would confirm
writes in one zone of two. Where its files' copies lie is no proof either, since repair puts both in one zone while the other is away.
