# Stored tables

The firm's 80 TB lie on 240 nodes with no shared folder. A write must happen once through pivots and
retries, and no confirmed row may be lost to a dead worker, a bad disk or an old catalog. The first
four sections were decided by argument: only the chosen design was built.

## A write is a query whose result is its files

| Option | Why not |
|---|---|
| A write stage with a commit protocol of its own | A second ledger, to be proved against every pivot again. |
| Write to an exchange, then copy that into files | Everything is written twice. |
| **The last stage yields one row for each file** | |

The result path already releases each slice once, also when its fragment cannot be repeated. So the
ledger and the pivots did not change, and `COPY … TO` stands on the same sink. The price: once a file
has been reported the query cannot start over, so a `LIMIT` whose copies are both lost fails it.

The first design trusted a file once its attempt had synced both copies. An hour into a load on 1,000
machines that is stale, so the holders are asked again just before the commit.

## The keeper remembers nothing

A queue of repair jobs with states would have to survive its coordinator, and be shared by several.
Instead each round compares the catalog with the disks' real contents, and a finished copy is not
even reported: the next round sees it. Repair, retirement, rebalancing and a returning disk became
one rule, and an unfinished step needs no undoing.

The price is a round that grows with the cluster. For 100,000 files on 1,000 disks the pure part took
150 to 190 ms, and committing 100,000 files without zones took 0.46 s on SQLite and 2.0 s on
PostgreSQL. (One run each of the unit tests' fakes at that size, lightly optimized, on a busy
machine.) Rounds are spaced by what they cost. Beyond a million files they should become incremental.

## What may be deleted

"Not in the manifest" is exactly what a confirmed file looks like to an old catalog.

| Option | Flaw |
|---|---|
| Delete after a grace period | An old catalog only has to be left running. |
| A counter that disks remember | An old catalog that goes on writing overtakes it. |
| A tombstone for each deleted file | They must be kept for ever, since a rolled-back disk brings files back. |
| **Disks remember (run, revision) of the last commit** | |

Each run of a coordinator draws a random id, so a restored catalog can never come to contain a commit
that it missed. A file is deleted only if its disk's commit is known and its write is known to have
ended. The holders are told before the client is, which costs a write one more sync.

Merging small files nearly broke backups: it deletes files that a backup names. They are now kept
until the next one.

## Checksums inside the file

A checksum of the whole file cannot verify a ranged read. Parquet's page checksums leave out the
footer and the page headers. A second file doubles the syncs, and can be lost apart. So the sums lie
between the last page and the footer, where no reader looks.

## Encoding

The aim was to scan no slower than external files. The first version (`e3d403d`) wrote what `generate`
writes, Snappy with dictionaries, and **missed it by up to 9%**. We had guessed that checksums would be
lost in the noise. `perf` puts them at 2% of a scan, and slices that keep to one holder also leave
slots idle at the end. So the time had to come from the encoding.

`scripts/python -m benchmarks.stored`: shipments and scans at scale 10, four workers of two cores, on
a busy machine, with only the writer's settings changed. Each cell is the stored table's median time
over the external one's, of 7 turns (15 in the first row).

| Encoding | MB | One column | Narrow | Wide | Filtered | Join |
|---|---|---|---|---|---|---|
| Snappy | 833 | 1.02 | 1.01 | 1.09 | 0.98 | 1.04 |
| LZ4 | 830 | 1.03 | 0.96 | 0.89 | 0.81 | 1.03 |
| Snappy, integers as differences | 530 | 1.04 | 0.74 | 0.76 | 0.73 | 0.88 |
| LZ4, differences | 524 | 0.95 | 0.70 | 0.70 | 0.73 | 0.92 |
| **The same, dictionaries of 16 KiB** | 475 | 0.99 | 0.64 | 0.60 | 0.67 | 0.78 |
| Zstandard, differences | 432 | 1.21 | 0.86 | 0.86 | 0.75 | 1.01 |

`21d7516` took the fifth, but for 64-bit integers only. A test of scattered values showed that the
Parquet reader fails when it skips 32-bit differences whose sum overflows, which would have made a
good table unreadable under some filters. Strings keep their larger dictionaries.

One run of the same command at `34804b0`, on the busy machine, with every answer compared:

| Median ms | Stored | External | The stored files as an external table |
|---|---|---|---|
| One column | 50.3 | 46.1 | 48.9 |
| Narrow table | 151.5 | 240.2 | 142.4 |
| Wide table | 97.5 | 147.9 | 84.2 |
| Filtered | 30.0 | 42.8 | 28.7 |
| Lookup | 8.1 | 10.1 | 8.0 |
| Join | 143.9 | 169.7 | 138.5 |

Five of six are quicker. **One column of few values is a miss, by 9% here**: both kinds keep it in a
dictionary, so nothing pays for the checks. The last column is their price, with placement's: 1 to 16%.

Blaming the checks alone was wrong. In a `perf record` of that scan they were 2.6%, and LZ4 was 6.1%,
for pages of packed numbers that it shrank by 1.5%. So stored files now have pages of the second
version, which stay uncompressed unless that saves a tenth. Over 100 scans each, in turns on the busy
machine, the workers' processor time went from 1.12 to 1.05 times the external table's, and the
medians were 50.3 and 50.2 ms. The table grew from 257 to 258 MB.

| In that run | |
|---|---|
| Load, two copies, the generator included | 40 million rows and 475 MB in 3.4 s on 8 cores: 1.5 million rows a core-second |
| A one-row insert | 24 ms, p99 39 ms. After 500 the table had 5 files. (An earlier run: 15 and 35 ms.) |
| Repair of an emptied disk, 252 MB, idle | 0.4 s. All disks were one, and the files in its cache. |
| The same under back-to-back scans | 7.0 s, which is the throttle. A scan took 135 ms against 119 before. |

## What the fault tests found

- A write looked for workers once, and failed if its coordinator had just been cut off. It now waits.
- A coordinator that was told to stop finished a commit, and then sent the client `57P01`, which reads
  as "nothing happened". A statement that succeeded is now answered in full first, and where that
  cannot be done the error is `08007`.
- After the database had been away, coordinators gave each other up for silence, and began writes in
  epochs that were closed. Now only one that has itself reported for 10 s may close another.
- A query whose pins had lapsed called a merged file lost. It now asks to be run again.
- A query failed with `58030` though repair had kept up, since it knew only the holders that it began
  with. Tasks are now told of new copies.

The outside checker found the first four. The last is our reading of one failed read in
`tests/test_stored_load.py`, and a test of it failed before the change. None lost a row, but the second
would make a client that retries write its rows twice.

One more `58030` was seen once, and left no log. Reading found two ways to a needless one, and we do not
know whether it was either. A worker that could not reach a file was shunned for the rest of the query, and
once all were, every further try went to the same worker, even if a holder could have read its own disk.
And a slice's wait between tries was cut short by the next failure of another. Both are mended, and the
first has a story in the simulator.
