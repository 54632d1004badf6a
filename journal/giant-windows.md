# Giant windows

## The problem

A window's partition was one task's. The stuck parcel has about a twelfth of all scans, so beyond twelve slots a `lag` over them got no faster, and a window
without `PARTITION BY` never used a second core.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Rewrite it in SQL: number within chunks, and join the chunks' offsets | The planner would need new columns and expressions, which only lowering can define. `lag` needs another rewrite than a rank. |
| Have holders send some rows beyond a range | Serves `lag`, but no total. |
| Compute each range once, store the rows, and correct them in a second stage | Writes all rows once more, with all their columns. The first stage would depend on ties, and so need second copies. |
| Carry the states of aggregates | Would serve `avg` too. But DataFusion makes an accumulator for each partition, and offers no way to seed just the first. |
| **Two stages over one sorted exchange, the first of which keeps only each range's edges** | Chosen. |

The edges are ordinary rows in the window's order, so a task finds those before and after its range by key, and they need no new column.
Both stages break ties by the columns that calls read. That makes the first one repeatable, so it can be a relay, which the plan need not know of.

## Cost

None of this has been timed. Only its answers were checked.

A divided partition is written again and sorted twice. Every task reads the edges of all ranges, so their number is bounded by the root of the rows.
If nearly all rows of a partition are peers, they stay in one range, and that work is for nothing.

Running totals of floats are not divided, since they would round otherwise than in the reference run.
