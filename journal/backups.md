# How are rows backed up?

`pivotwell backup` copied the catalog alone. Restored on new disks, all 35 tables of a trial lacked their files.

## What is copied

| Option | Why not, or why |
|---|---|
| Export each table with `COPY`, and load it again | It decodes and encodes every row, loses the order and placement that joins in place need, and cannot be incremental. |
| Copy the whole catalog, and put it in a new cluster's place | That is the restore which makes two clusters with one identity, and it needs a stopped cluster. |
| **Copy the stored files as they are, and restore them by a write** | Files never change, so "what is new" is a set difference. They carry their own checksums. |

The catalog's part is a SQLite file in the catalog's own layout, so the existing migrations keep old backups readable. It lacks ids of disks' commits, keys and epochs.
A test fails when a new table of the catalog is neither exported nor left out by name.

A restore is one transaction of ordinary edits. It therefore gets the quorum, the replicas, the checks of copies, the gateway's commit id and time travel
without a line of its own. Each file gets an id of the restoring write. With its old id, it would be an orphan of an unknown epoch, and could collide with
itself in `RESTORE TABLE … AS`. A file's checksum is seeded by its id, so the worker verifies the old one and rewrites eight bytes.

## Expiry beside a backup

The first design had one pool of files, named by their ids, with a lease to keep expiry and backups apart. A lease does not stop a paused coordinator, nor a delete that
reaches S3 after the next backup has uploaded the same key again. So a file's name has the backup that copied it, and a deleted name never comes back.

What is left is a backup that shares a file while an expiry deletes it. Keeping the latest backup is not enough: `UNDROP` gives a running backup a file that the
latest lacks. Hence the index that is written first, and the mark of the oldest backup. An index that has lost the race is not rewritten, since a reader could have the first one.
The backup starts over under a new name.

## Placement

Restored files are sorted by their former first holder and their stripe, and cut into parts of equal size. Matching files of two tables thus stay on one disk, whatever
the number of disks. Placing by the stripe alone was rejected: its prefix is truncated, so a file that begins at a disk's boundary falls to the disk before.

## Measurements

`python -m benchmarks.undoing backups --rows 100000000`, once, on a release build of `5fe21e6b`: 4 workers of 3 cores, 32 files of 1,466 MiB in all.
All nodes share one virtual disk, and the files that are read are in its cache. The plain copies are synced too. S3 has not been timed.

| | Time | Plain copies | Share of their rate |
|---|---|---|---|
| Backing up | 0.64 s | 0.55 s | 87% |
| Restoring two copies on 3 workers | 1.54 s | 1.10 s | 72% |
| Verifying | 0.27 s | | |
| Backing up again, with no change | 0.06 s | | |

With `altering`, on a billion rows beside four clients that insert, the four kinds of `ALTER` took 12 to 15 ms at the median of 20, and 24 ms at worst. No insert failed.

## Limits

- A restore that loses both copies of a new file before repair has run starts over from its beginning.
- A backup holds its coordinator's horizon back, so no file of any table is deleted until it ends. Pins on single tables would miss a table that is made between the pins and the export.
- Each backup has a whole catalog, and lists the whole folder twice.
