# Getting rows in and out, and Iceberg's deletes

These were decided by what can go wrong, and not by timing. The losers were not built.

## Writing once

Attempts are repeated, and a paused worker may finish long after its statement has.

| Option | Trouble |
|---|---|
| Each slice writes its final name, and a retry overwrites it | A pivot cuts slices anew, and a late worker overwrites a good file with another plan's. |
| Leave S3's uploads open, and complete the committed ones | No copy, but nothing like it on a disk, and small files must be uploads too. |
| **Write under random names in a staging folder, and move the committed files** | On S3 a move is a copy inside the store. |

One file is different: it has one writer by nature, so the coordinator writes it from the ordinary
result, which is already in order and released once.

## CSV

Arrow's reader makes NULL and the empty string one value, skips empty lines, and counts records rather
than lines. The first two change data on a round trip, so we split records ourselves and leave the
values to Arrow's casts.

A quoted field may hold a newline, so a worker that starts in the middle of a file cannot know where
a record begins. Guessing is fast, and now and then loads wrong rows without a word. One task a file
is right, and does not scale. So the coordinator reads large files once, looking only for quotes and
newlines, and notes a position and a line number every 16 MiB. For terabytes of CSV, that pass will be
the limit.

## Position deletes

One delete file may cover many data files, and a data file is cut into many slices. If workers read
them, each would be read many times over. The coordinator reads each once for a version of the table,
and a Roaring bitmap travels with the slice. The scan takes those rows out of its selection, as it
does pages that statistics rule out.

Equality deletes are an anti join that depends on sequence numbers, and are refused. Deletion vectors
are only a few lines more, but `pyiceberg` cannot write them for a test, so they are refused too.
