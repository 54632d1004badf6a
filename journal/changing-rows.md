# Changing rows

A correction meant rewriting the table, which failed with 40001 beside five inserts a second. Paths are under `crates/`.

## Where a deletion vector lives

| Option | For | Against |
|---|---|---|
| A stored file of its own, as the file records had room for | The catalog stays small. | A one-row delete needs two synced copies and their repair, each scan another read, and two deletes of one file a merge of files at commit. |
| **A column of the file's row in the catalog** | Replicas, backups and recovery copy rows, so none of them changed. A commit is a union of bitmaps. | The catalog and each coordinator hold 2 bytes for each scattered deleted row, and at most a bit for each row of the file. |

Only the second was built. A file is written again when a fifth of it is deleted, which bounds its vector. The column keeps the last 256
deletes apart, so that a takeover can undo them. A takeover compares digests, so equal sets must have equal bytes, which Roaring does not
promise: its containers depend on history. They are chosen afresh before each save.

## How a delete names a row

The plan was stable row numbers. They fail at the first compaction that drops rows: a million rows with a random fifth gone are 160,000 runs of
numbers, 2.5 MB in the record for ever, and in each task. A hidden column avoids that, but then a commit cannot find a row without a query.

So a delete names a file and a position, and **the replaced file's record says where its rows went**: which were dropped, and which ranges of which files
took the others. That lasts as long as the old record, which the deleting transaction pins. `catalog/src/manifests/tests/deleting.rs` runs both orders
of commit against a model. The price is that rows are numbered anew within a file when some are dropped, so a seeded sample changes then.

An updated row is a new row. So the check of keys against newer files needed no new rule for updates, only one for the renumbering.

## From a statement to a query

Rewriting the text into a `SELECT` with hidden columns would let `t.*` or a column alias read what the user was not granted. Instead the statement's
expressions are bound as a plain `SELECT`, under the user's rights, and the position and the old values are threaded up the bound plan afterwards.

- A `MERGE` that matches a row twice needs no shuffle to notice: the coordinator compares the count of matches with the size of the bitmap.
- An `UPDATE` that sets no key checks none, and cannot clash with a concurrent insert.
- `ON CONFLICT DO NOTHING` with two keys is sequential by definition. Removing repeats key by key drops a row whose only rival was itself dropped.
  Three rounds of windows settle chains of up to seven rows, and a longer one is an error rather than a lost row.
- A portal with rows used to start at `Describe`, before it is known that `Sync` follows. An `UPDATE … RETURNING` from a driver would then never
  have run again after a conflict. It is now planned twice instead.

## Deletes across a sort

`CLUSTER BY` permutes rows, so ranges cannot say where they went. Considered, and only the last built:

| Option | Why not |
|---|---|
| The sort fails if anything was deleted meanwhile | A table with one correction a minute would never be sorted. |
| The permutation in the catalog | About 4 bytes a row, through every replica. |
| The permutation in the coordinator's memory | It bounds a sort to some 60 million rows, and other coordinators' transactions need it too. |
| **A hidden column of former positions** | It costs 4 bytes a row on disk, and whichever commit is second must scan it. |

That scan takes time, in which more is deleted. After three tries the sort holds back the deletes of its own coordinator. It cannot hold back those
of others, for which the catalog would need a lease.

## Checking

The model's first run reported 1,712 violations. All were its own: it took a `MERGE` that inserted an absent group for one that deleted it.

The random scripts never gave an `INSERT` and its `ON CONFLICT` each a `WITH` query of the same name. Then `ON CONFLICT` gave a wrong answer, which only a statement written by hand found.

## Gathering small inserts

| Option | |
|---|---|
| One shared file, in which the rows of a member that fails are marked deleted | Not built: a refused row would reach the disk. |
| **A group commits whole, or each member runs again alone** | Each gets only its own error. A feed with many repeated keys gains nothing. |

At first a member that ran again left two rows in the history. The checker found that with 16 clients.

## Measured

Single runs of `benchmarks.changes`, on a shared machine that had far more work than cores. Processor times leave out the sandboxes. The table had 200 million rows.

| | |
|---|---|
| Correcting one row | Median 38 ms, worst 79 ms. |
| Merging 200,000 changes | 2.17 s, where the join alone took 2.12 s. |
| Processor time of reads, once a scattered 1% is updated | A sum 1.6 times as much, a filter 2.4 times, a grouping 1.4 times. **The aim was 1.2.** |
| 64 clients insert 100 rows each, for 15 s | 30,740 rows a second and 203 files before gathering, 15,260 and 16 after. |
| The same with a key | 6,380 and 75 files before, 12,000 and 16 after. |

The feed's two sides had different build profiles, so the rates show neither a gain nor a loss. Planning `VALUES` takes 59% of its processor time.

Not measured: a billion rows, ten minutes of feed, lookups beside it, and joins after `CLUSTER BY`. For the reads, the next thing to measure is
decoding whole ranges and masking the deleted rows afterwards.
