# A long run was one allocation

**Seen.** In the independent check's `spills` with seed 59104, workers of 256 MiB restarted 62 tasks for memory where they had restarted one,
and five queries failed with 53200.

**Cause.** A run for the disk collected up to 16 MiB in buffers that grew by doubling, and asked the pool only afterwards. For 600,000 rows
with a text of 80 bytes, the largest allocation was 24 MB, and the writer held 62 MB while it had reserved 46.

| Option | |
|---|---|
| Short runs for an attempt that is retried alone | The first patch. The restarts remained. |
| Buffers in pieces, gathered from all of them at the end | Every value pays for a second index, outside the cache. Not built. |
| **Only short runs, which are then interleaved** | Each is reserved before its rows are taken, and waits packed. No allocation reaches 5 MiB. |

With the fix, the same seed restarted 14 tasks against 27 without it, in one pair of unoptimised builds on a shared machine. Neither failed a query.
Each of the 14 was refused in a sort's merge, or an allocation of 2.5 or 32 MiB. The writer makes none of 32 MiB. Their source was not traced.

**The cost.** Rows that go to disk are unpacked and packed once more. [Wide shuffles](../wide-shuffles.md) has the times.

## A wrong guess

`test_frames.py` had failed once with 53200 at 192 MiB, and we took that for the same bug. With the fix its tasks still restarted nine times, as before.
Each edge of each frame of a spilled window has a reader, which held a whole batch, with a wide column that no call read. Nothing reserved those.
The partition is now spilled a second time with only the columns that calls read. The whole file then ran with no restart.
A partition whose columns are all read takes twice the disk.
