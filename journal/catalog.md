# What the catalog costs a query

Every query writes its row of the history twice and lists each of its tables, and a join of two tiny
tables should take 50 ms in all. A sync can take far longer than that: with the disk busy, the few
that make a new catalog took 2.3 s.

| Option for the history | Survives | Cost |
|---|---|---|
| Sync each write | everything | Two syncs a query. Not built. |
| Queue writes for a thread | nothing that is queued | A client could see its query end before its row does. Not built. |
| **Commit to the log, and sync it 0.2 s later** | a killed process; a power cut, but for the last moment | below |

Query ids are reserved in blocks with a sync, so losing rows cannot bring an id round again.

`cargo run --release --example catalog_cost` at b08be13, which has that example. The machine had about as
much other work as cores.

| | Median | p99 |
|---|---|---|
| A query's two history writes | 35 µs | 83 µs |
| Listing and pinning a table of 4 files, with its session state | 101 µs | 206 µs |
| The same with 10,000 files | 32 ms | 65 ms |
| Creating a table of 4 files, synced | 0.7 ms | 21 ms |
| The same with 10,000, reading every footer | 113 ms | 128 ms |

Listing anew for every query is what makes a vanished or changed file an error and never a stale
answer. At 3 µs a file it is the wall for tables of a million files, which will need a manifest.

**A wrong first version** synced a change to a table with SQLite's `synchronous = FULL`. That holds
the only writer while the disk works, so one `ANALYZE` could stall every query's start. Now the
change commits like any other, and its caller syncs the log with the writer released (ba3a595).
SQLite's own checkpoint, every 8,192 pages, still syncs with the writer held.

Power cuts were reasoned about, and not tried.
