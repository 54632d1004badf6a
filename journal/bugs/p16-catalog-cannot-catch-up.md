# p16, L11: a lost embedded catalog cost every write since its last backup

**How it showed.** Back up, insert, lose the catalog, restore and accept. The confirmed row was gone, and its file set
aside.

**Cause.** The catalog was the only record of a commit. The disks were told its stamp, which shows that it is missing,
and not what it changed.

**Fix.** Five disks keep an archive of the catalog: a snapshot, and records of the rows that have changed since. A commit
reaches most of them before any witness hears of it. `ALTER SYSTEM RECOVER CATALOG` makes an old catalog what the latest
archive describes, in one transaction. The catalog is then believed by the usual rule, so an archive that ends too early
leaves it refused. Records are encrypted with a key that is only in the catalog, and so in every backup of it.

**Test.** `test_p16_…` in `tests/bugs/test_recovery.py`, on SQLite and PostgreSQL, and `crates/filestore/src/archive.rs`.
The first test ran `ACCEPT CATALOG` and expected the later row. The tests of s5 and s14 run the same steps and expect
the rows of the backup, which is how a wrong update is undone. So catching up has a statement of its own.

**Cost.** A commit reads its changes back, and waits for two more syncs on up to three disks. Up to five disks hold the
catalog's manifests again, at most twice over. Workers have new requests, and the file `.pivotwell-archive`. A backup from
before this change lacks the key. The history of queries and the samples of `ANALYZE` are not archived.

**Tried.** The first design sent each commit's edits to all disks, to be replayed. A coordinator that died between a
commit and its telling would have broken that chain for good, and it would have grown until the next backup. Records that
are read from the catalog, from wherever a disk's archive ends, have neither fault.

Each record was first a file in `tables`. The checker rightly took those for leftovers, so the archive is now one file.
The runs of `tests.checker.writes.upkeep` in `journal/test-runs.md` came before that change.

Catching up unasked was rejected. No node can tell a lost catalog from one that is mislaid or still in use, and two
catalogs that were both believed would each delete the other's files.

**Second try.** Eight runs on 2 to 7 workers and both catalogs had two writers, while workers were killed, emptied and paused and coordinators
restarted. The catalog was then lost, twice a run, in some with a paused or lost worker. `RECOVER CATALOG` gave back every confirmed row and view.

**Second try.** On both catalogs, with two coordinators: tables that swapped names in a transaction, a rollback, a
transaction left open, a view of 300 kB and a second backup all came back right. So did every row after one archive was
damaged or its disk emptied, and after a kill just behind the recovery. With the last record damaged on all disks, the
catalog stayed refused.

**Second try**, at the one file. Under running workers it was zeroed, deleted, doubled, reversed, given garbage, robbed of its first
or a middle record, and replaced by a folder, a pipe or a link to a full device. Disks were filled to the last byte. Six recoveries ran at once on three
coordinators, one raced an acceptance, and a catalog went from SQLite to PostgreSQL and back. The mislaid catalog was put back after a
recovery. No confirmed change was lost. It found p36, p37 and x25. Also, a recovery waited 45 s for disks that had been retired since the backup. It now
first takes what the archives have.
