# Drawing a query whose plan keeps shrinking

The console must show each plan version with estimated against true rows. But a plan here is only
the work that *remains*: a sealed subtree becomes a leaf, and a pivot in mid-scan leaves a union of
what was done and what was not. Drawn as it is, the last version of a 15-table query is a few nodes,
and nothing in it can be matched with version 1. And a picture must cost a 5 ms query nothing, and
must not grow with the attempts of 1,000 workers.

| Option | Trouble |
|---|---|
| Draw the stages, as `EXPLAIN ANALYZE` does | Version 1 never ran, so it has none. A table appears once for each pivot that cut its scan. Not built. |
| Match nodes by join id | A reorder keeps the ids and changes what they join, so true counts would land on the wrong node. Not built. |
| Keep a copy of the planner for each version | It holds every slice of every stage. Not built. |
| **Keep a bare shape of each version, and name a relation by the set of scans and operators in it** | below |

With sets, order does not matter: `(a ⋈ b) ⋈ c` and `a ⋈ (b ⋈ c)` are one node, so version 1 gets the
truth for every relation that any version made. The parts of a scan before and after a pivot, and
the hot and cold halves of a split, fall together by the same rule.

Medians of 201, from a throwaway test over the planner's `star` queries, lightly optimized, on a
machine with twice as much work as cores:

| Tables | Making plan version 1 | Keeping a version | Drawing all versions |
|---|---|---|---|
| 2 | 19 µs | 1.1 µs | 10 µs (3) |
| 15 | 1.4 ms | 84 µs | 0.34 ms (6) |
| 60 | 21 ms | 3.1 ms | 2.5 ms (6) |

Keeping is on the scheduler's thread, and so is drawing a query that is still running. An ended query
is drawn and saved later, with others, in one transaction. Saving it with its row of the history
would survive a crash, but would put the drawing and a large write before every client's last row.

Attempts are sampled by doubling a stride, which needs no randomness in the pure scheduler. Failures
have a sample of their own, or ten among a million would never be drawn.

## Wrong guesses

- **A runtime filter taints every count above it.** Version 1 expects 10 million rows of a scan, a
  later filter lets 44,000 through, and the estimate was right, so such a count is marked as a lower
  bound. But that marked the last join too, whose count is exact. It now stops at the filter's join.
- **A picture would be a few kilobytes.** The 15-table query with 14 pivots came to 172 kB of JSON, so
  pictures are compressed in the catalog.
- **Probe side below, build side to the right** is easy to read for three tables. Under a lie, the
  first plan of 15 was a staircase of build sides that ran off the page. A wide plan now puts each
  deeper input below, and that one is two columns wide.
- The pivots stood beside the plan, which left no room to compare two versions. They are now above it.

At 1,000 worker processes on one machine, `/metrics` was 3.5 kB and took 1.6 ms, and the pictures of
two queries took 4 and 14 ms to fetch (medians of 9). Neither had enough attempts to be sampled; the
sample is tested with a million made-up ones.
