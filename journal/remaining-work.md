# The plan is the work that remains

## The problem

A join must change its strategy, sides or place while some of its slices have committed, some are
running, and the client already has rows. The engines that we surveyed avoid this: they decide between
stages, or throw unfinished work away. Their wrong answers came from special cases, such as replicating
the preserved side of an outer join after a swap.

## Options

These were weighed on paper. Only the third was built.

| Option | Against it |
|---|---|
| A fixed graph of stages, each with a set of alternative fragments | Every pair of pivots needs its own case. A reorder changes the graph itself. |
| Run again, and subtract the rows that were sent | Row order does not repeat, and the state grows with the result. |
| **Rewrite the plan as work completes**, so that it always describes exactly what is left | The plan does not show what has run, so `EXPLAIN ANALYZE` is drawn from the stages instead. |

With the third, halting a stage is one function, and each pivot is a rewrite that would also be right
for a query that had not started. Splitting skew became a union of the same join over disjoint buckets,
and a recursive CTE became a round in a union with the recursion from the next round. Neither needed
anything of the scheduler.

Two choices follow from it.

- **Exchanges are inserted at launch, not planned.** Since the probe side waits for the build side
  anyway, a strategy is only a label until the build side seals, and most strategy pivots waste nothing.
- **Marks are rows, not bitmaps.** A bitmap needs positions, which a recomputed output does not keep.
  Rows that agree on the columns of the condition share their fate, so those columns are the mark,
  and the last step is an ordinary semi, anti or mark join.

## What it costs

A pivot retires the slices that are running, so it loses up to one wave of work. We could let them
commit under the old plan, but then two stages would compete for the same input.

## Wrong guesses

- A stage that reads rows already hashed by its keys skips the exchange, so the pipeline follows that
  property through its joins. For a join that preserves its build side we looked up each hashed
  column's twin by name. With one probe column equal to two build columns, that named the same twin
  twice, and an aggregate above saw a group in two tasks. The simulator found it at seed 498 of its
  first 5,000, after the real fuzzer had run 1,500 queries without it.
- We took a slice's size to be known from its input. A join of 600,000 rows with themselves streamed
  nothing and wrote 51 GB, because one slice never ended. A result slice that fans out is now cut
  finer while it runs.
- Heavy hitters were remembered by column, and so survived a `GROUP BY` on that column. Both sides of
  a join then looked hot, its output dwarfed every other cost, and a plainly better order was not
  "15% cheaper": 699 MB moved instead of 60. Orders are now compared on the cost that they can change.
