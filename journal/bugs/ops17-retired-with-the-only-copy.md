# ops17: a worker was `retired` with the only copy of a file

**How it showed.** A disk refused reads for a second. Much later its worker was retired by the book, and a table of one copy was gone with it. A worker that had
come back on an empty folder, its disk not mounted, was `retired` too, though the catalog listed an only copy on that disk.

**Found by** an independent test of the operator's tools. [rec17](rec17-damaged-copy-was-never-read-again.md) is the same loss.

**Cause.** `retired` went by the catalog's list of holders, and by the worker's current disk. A read error takes a copy off that list.

**Fix.** `last_holders` goes by what the disks hold. For each kept file that has no verified copy on a disk that stays, it names every disk that has or is listed with
a copy, of any health. If the file is listed nowhere, it names every absent disk. No worker of such a disk's name is `retired`. Nor is any while the catalog is stale.

**Cost.** A worker that really lost an only copy stays `retiring` until no table or kept backup names the file. While a disk retires, a round reads the inventories once more.

**Considered.** To keep a last damaged copy listed. Then `files_under_replicated` would count it as good.

**Tests.** `ops17_…` in `crates/replication/src/retirement.rs`, and `test_ops17_…` in `tests/bugs/test_retirement.py`.
