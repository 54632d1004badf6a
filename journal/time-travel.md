# Reading and restoring earlier versions

A wrong `DELETE` could be undone only by rolling back the whole cluster, which also took back everybody's later tables and a `NOLOGIN`.
Paths are under `crates/catalog/src/manifests/`.

## What to keep

The manifests already had each file's `added` and `replaced` revision, so the plain design is a pin that lasts a day. It was not built, for two reasons
that counting showed.

| The plain design | Why not | Instead |
|---|---|---|
| Keep every replaced file | Five inserts a second leave 432,000 small files a day. Each has two copies to repair, and a record of about 600 bytes in every coordinator. | A file that a compaction has copied whole goes at once. Its rows kept their numbers, and rows are numbered in the order of their commits. So the rows of an earlier time are those below a number, and the others are masked as deleted (`past.rs`). |
| Let a file's log of deletes reach back a day, where it had the last 256 | The log is one value, written again at each delete. A day of single-row updates makes each commit write megabytes. | Each commit leaves its own deletes in its own row of `table_versions` (`versions.rs`). |

A file is retained if it had deleted rows when it was replaced, was sorted, or was copied into a file with other columns. The last case was missed at
first: a compaction after `DROP COLUMN` would have emptied that column in earlier versions.

A row of `table_versions` says how to undo one commit. With rows that said how to redo one, the oldest would have to stay as a base. Here a version needs only its
own row and the later ones, so forgetting is one `DELETE`.

**Each read checks itself.** The rows that it finds must be today's, less what the later commits counted as added and deleted. That found the one bug of the design in its
first test: a commit that undropped a table and changed it left no row, so earlier versions were off by two rows. It failed with XX001 rather than answering.

## Time

A commit takes one time for all its tables, from a counter that never goes back. A read as of a time first raises that counter to it. Otherwise a commit that was under way
could still take an earlier time, and two reads as of one time would differ. The coordinator's clock is used, not the database's: `now()` reads it too, and SQLite's has only milliseconds.

## Pins

Every other pin is no older than the horizon that its coordinator last reported, so nobody needs to hear of it in time. A pin on an earlier version is. So it is reported
before the version is looked up, and the keeper reads which versions are forgotten before it reads the pins. That costs each read of the past one small write.

## Room

The first rule was that versions take at most half of a disk's free room. Then a table that fills 60% could not be undropped a second after its drop, though nobody
needed the room. Now versions may take all but a tenth, and a write that finds a disk full has them all given up, and runs again. The price is that a runaway write
costs everybody their history, and that versions shrink the scratch space of queries, which get no second try.

## Restoring

`UNDROP` gives the table its own id and files again. `RESTORE` writes the rows again, as any replacement does. To restore in place, deletion vectors would have to shrink,
and compactions, sorts and open transactions all rest on their only growing. So a restore takes time in proportion to the table. Sharing files between two
tables would mend that, and is not built: a file's record belongs to one manifest.

Column ids alone cannot say whether two versions have the same column, since a replacement numbers its own from 1. A grant on a masked column thus opened the
unmasked one before it. Nor can table ids, since a rewrite changes them: a restore past one moved grants by name. So a layout has a random `lineage`, which only a replacement
changes. Numbering on from the replaced table would not do, because that can be undropped, and then gives out the same ids.

## Columns

Files have had field ids since the [versioned records](versioned-tables.md), and the scan could bind by them for Iceberg. What was missing is that a table's definition and its layout are
read from two caches. With one table id for ever, a compaction could read the columns from before an `ADD COLUMN` and the files from after it, and write them without the
new column. So each has a version now. A scan looks at the layout after it has pinned its files, and starts over unless the versions agree. An insert that was planned with
older columns commits as it is, since its file reads like one from before the change.

A table that was never altered is still read by names, so its scans are as they were.

## Measured

On a shared machine at a load of about 100. The new code is a `quick` build, and the old a release.

| | Before | After |
|---|---|---|
| `ADD COLUMN` on 20 million rows, beside five inserts a second | 40001 after 14.8 s | 87 ms (median of 15) |
| Rename, widen, drop, likewise | Not measured | 75, 76 and 68 ms. No statement or insert failed. |

Over 2,000 single-row inserts and deletes, a write cost the coordinator 44.7 ms of processor time with a retention of a day, and 44.8 ms with none.
Neither a billion rows nor a whole day's versions were measured.
