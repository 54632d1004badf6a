# Versioned tables

At `40717ff6`, among a million files, a lookup took 3.1 s, an insert 1 s and a start 41 s, in 2.7 GB. Filling five replicas of the catalog
passed 26 GB. A commit cloned its table's entries, each query copied them, each journal saved them, and each round of repair compared every copy.
The rule that replaces this: **an event costs what it touches, never what exists.** This is the storage half. Paths are under `crates/`.

## What was built

| Event | Costs now | Where |
|---|---|---|
| A query | One pointer, which is also its pin | `coordinator/src/storage/reading.rs` |
| Catching up | The rows that changed, and a bounded log of purges | `catalog/src/manifests/catching_up.rs` |
| A journal | A revision and a digest. A new owner undoes the rows that have changed since. | `files_as_of`, there |
| A round of repair | The disks' changes, the distinct sets of holders, and 32 files of each set that needs work | `replication/src/agenda.rs` |
| A worker that joins | One digest, if it agrees with the catalog's | `replication/src/discrepancies.rs` |
| Finding files to compact | Those that it takes | `replication/src/merging.rs` |
| A backup, a replica's snapshot, a recovery | Still all rows, but a page at a time | `catalog/src/replica_records/` |
| A small insert | A share of one transaction. Its table's sample is not written again. | `catalog/src/uncommitted/saving.rs`, `samples.rs` |
| An insert that another has overtaken | A look at the newer files' bounds | `catalog/src/manifests/newer_keys.rs` |
| A query of external files | Still a listing of all files, but nothing for each row group | `sql/src/tables/footer.rs`, `catalog/src/listings.rs` |

## Measured

Single runs, on a machine of 32 cores that other builds kept at a load of 60 to 200, with most of our crates at `opt-level` 1 and none above 2.
Take the times as upper bounds. The figures for `40717ff6` are from another machine and another filler, so the two were not timed alternately.

`python -m benchmarks.large_catalog --backup`: a real coordinator, SQLite and 8 real workers. The million files have ten columns and five row groups,
and are only listed, on disks that never join. The lookup finds a real file among them. This run was before commits were grouped.

| A million files | `40717ff6` | Now |
|---|---|---|
| From the cluster's start to the first answer | 41 s | 11.3 s |
| To the first commit, which fills five replicas | | 20.2 s |
| Lookup, median and worst of 300 | 3.1 s | 8.6 ms, 24 ms |
| Insert, median and worst of 300 | 1 s | 20 ms, 115 ms |
| Peak memory, with the filling of replicas | over 26 GB | 1.4 GiB |
| Backup of 630 MiB | 27 s | 11 s |
| At rest | | 4% of a core |

**3.6 million files were not measured with this benchmark.** By proportion they take 5 GiB. Loading took 4.7 µs a file on its longest thread, which would be 17 s.
Its two largest costs, bytes that were decoded one by one and cache misses after a sort, were removed afterwards and not timed again.
Nor was repair timed: `replication/src/tests/by_changes.rs` only counts, and a round looks at under 300 of 20,000 files while a disk is repaired.

Inserts of one row by 64 writers into empty tables, on 8 workers and twelve cores:

| | SQLite | PostgreSQL |
|---|---|---|
| Commits a second | 915 | 574 |
| The same with a primary key | 217 | 204 |
| One writer's median, without and with the key | 25 ms, 32 ms | 27 ms, 38 ms |

Before grouping, the million-file run gave 587 and 11 on SQLite, under another load, so the gain of grouping by itself is not known. That of the keys' bounds shows in counts:
422 of 594 tries were in vain before, and none of 1,223 now. The twelve cores are now the limit without a key, at 8 ms of processor an insert. With one it is 34 ms,
mostly the join that checks it, and the inserts queue for admission. Compaction falls behind at that rate: 2,464 of 4,711 files were left when the writers stopped.

`python -m benchmarks.many_row_groups`: a lookup among two million row groups in 2,000 external files takes 26 ms, and 33 ms at worst, in 235 MiB.
While each query packed the bounds again it took 5 s and 1.1 GB, under a load at which today's takes 65 to 77 ms.

## Where it left the design

- **Homes follow holders.** A home that is fixed at the commit goes stale when a cluster grows, and slices would then mix files of unrelated disks.
  So a relisting gives the file a new home. A takeover needs the old one, so a row keeps its last eight *amendments*. After more, the takeover gives 40001.
- **There is no table of deletions.** An amendment has room for them, so no list of replicated tables can forget them. This version refuses a file that has any.
- **No digest for each home or bucket.** Under steady writes some 30 of 256 buckets of every disk would differ in each round, by estimate. A disk reports its
  changes instead, and its one digest proves that none was missed. That only picks the files. Each is then asked about afresh, so no deletion rests on the digest.
- **`imbl`, not `rpds`.** It has a diff that skips shared nodes, and does not allocate for each entry. The two were not timed against each other. Its licence is MPL-2.0.
- **A replica's record is SQLite statements**, for a layout that it names. Recovery runs them on a scratch database and migrates that, so the frames need never change.
- **No table of queries' pins.** Nothing is purged while a query is in transit, as before. A new owner now pins too.

## What went wrong

- Looking at fewer files changed the order of moves, and the simulated years of repair left a disk with 22 copies where the mean was 40. The rule was at fault:
  neighbours gave only while they had two margins more than the emptiest disk. With one margin the least is 28.
- The bounds of a compacted file are wide, and would put every key in doubt. Its rows keep their numbers, so it is cleared if the files that had those numbers were.
  **An `UPDATE` that changes a key and keeps the row's number must change this rule.**

## Open

- After a disk is emptied, small files are moved back and forth, perhaps because of the single margin above. With eight moves remembered for each file, four of ten
  takeovers failed with 40001, and none of ten before. It now remembers 256, and ten of ten succeed. The moving itself [was mended later](bugs/small-files-moved-back-and-forth.md).
- Files grow with the write that makes them, not with their table. Nothing compacts a file of over 1 MiB.
- New files have field ids, and each old column's name is recorded, but scans still bind by name. That must change with the first `ALTER TABLE` that drops or renames a column.
- Floats, UUIDs and the columns after the 32nd have no bounds. Adding them needs no new format. The room left for `cores` [went to strays](write-order.md).
- An external folder is listed for each query, so very many small files are as slow as before. Iceberg's manifests are planned for each query too.
- A transaction of several statements whose keys are in doubt still groups its whole table. A restarted worker still reads all its copies, in the background.
- A commit of very many files holds the catalog's lock, and then all queries wait while it is read back. `RECOVER` and `ACCEPT` still ask each disk for all its copies.
