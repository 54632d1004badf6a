# Windows in batches

**Decision.** A window whose rows fit in memory is not sorted by its partition's key. Partitions are numbered and counted into place, each is sorted by itself,
and a batch of whole partitions is evaluated at once. Everything else takes the general plan, as before.

## The problem

"The last event of each parcel" (`warehouse` 09, 12 million rows in 2.9 million partitions) took 36% of its suite's processor time. Of 6.1 core-seconds, by `perf`:

| Part | Seconds | Why |
|---|---|---|
| The top-N filter | 1.5 | A heap on the allocator for each partition |
| Arrow's row format, and sorting it | about 1.1 | The partition's key is a text, which was sorted although no order among partitions is needed |
| Interleaving rows, and casting views to offsets and back | about 0.9 | DataFusion's bounded operator cannot keep views |

`lag` and running sums were worse: DataFusion keeps a state for each partition, and makes each result as a scalar.

## What was built

- **Prefixes.** The first 128 bits of a sort key, made a column at a time. Where they are the whole key, nothing else is compared. The top-N filter keeps up to eight for
  each partition in one flat list, and updates them without a branch.
- **A sort of partitions** that reuses the aggregate's table to number them, and the join's lists of groups to place their rows. It applies a limit on ranks before it gathers.
- **Frames as groups.** Each distinct frame is a group to the aggregate's own accumulator for groups. So no aggregate is written a second time.
- **Long frames from blocks.** A frame takes its ends as rows and its middle as the state of blocks of four, which are totalled in the same way. Neighbours share their middles, so the work is linear.

Core-seconds on `warehouse` at scale 3, [on a very busy machine](narrow-keys.md#the-problem). Only the first row is a median, and the others are single runs.

| Window | Before | After | Builds |
|---|---|---|---|
| `row_number() = 1`, 12 million rows | 13.0 | 6.9 | Release. DuckDB takes 13.6. |
| `lag`, many short partitions | 11.2 | 2.1 | Release before, incremental after. DuckDB takes 2.6. |
| A sum of each short partition | 5.7 | 2.2 | The same. DuckDB takes 2.2. |
| A running sum, 2.8 million rows of uneven customers | 15.1 | 3.8 | Incremental. DuckDB takes 2.1. |
| A running count, 3 million rows in 60 partitions | 3.7 | 2.0 | Incremental. DuckDB takes 0.9. |

## Wrong guesses

- **That DataFusion's evaluation of a whole partition would do for long frames.** A running count over 60 partitions still took 430 ns a row, and the query was no faster than before.
  That led to the blocks.
- **That prefixes could be made in general passes over 128-bit numbers.** Shifting, flipping and merging in three passes took 12 ns a value. They are now one pass, in 64 bits where that is enough.
- **That an accumulator gives NULL for a group that got no rows.** DataFusion's take every group to have a value until they meet a NULL or a filter. So `min` of an empty frame was
  the type's greatest value, from `32ea4fa6` until "Give an empty window frame NULL, also where no row is NULL". The random test had NULLs in every column, and found it only through the states of blocks.
  Half of its columns now have none.
- **That `min` and `max` are the same for groups as for frames.** DataFusion's accumulator for groups of floats forgets what came before a NaN, and starts at the greatest finite number.
  `GROUP BY` avoids it, and these frames did not, from `32ea4fa6` on. They now go to DataFusion's window, and the test has NaN and infinities.

## What is left

The general plan still takes: fewer than 4,096 rows, so that small results keep PostgreSQL's order; a window without partitions; a task with a partition of over 262,144 rows, or 16,384
if its prefixes can tie; rows of over 1 KiB; and rows that memory refuses. `min` and `max` of floats, long frames of float sums, `RANGE` with offsets, `ntile`, `percent_rank`, `cume_dist`, `nth_value` and `IGNORE NULLS` get the new sort,
but are evaluated by DataFusion. Merging blocks would change how floats are rounded.

`bit_or` in a sliding frame is still refused by the general plan, and so works only where the batched one takes the rows.
The query above shuffles its rows a second time, by the same key, for the join that follows the window.
