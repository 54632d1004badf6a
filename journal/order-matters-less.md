# Making the order of joins matter less

## The problem

A pivot needs a heartbeat, a decision and a restart, and then holds for all that remains. That is too coarse where
neighbouring rows want different orders. And a cycle has no good order at all: every pair of its joins makes all paths
of two edges, which took up to 23 times as long as it had to.

## The options

| Idea | Built? |
|---|---|
| **Each row chooses its next join.** Before a join that would multiply it, a row is looked up in every other broadcast table that it has keys for. In a cycle that is a worst-case optimal join. | `99c71b5`, kept |
| **Reduce first.** Every sealed side filters every scan that it can reach, whatever that is expected to save. | As a setting in `8e34b1b`, removed in `ff0ec84`. Only the forward pass: a backward pass reads the largest table twice. |
| Try a rival order on a few slices | No. A few slices are a sample again, and the hostile cases are those that samples miss. |

A row's choice depends only on the row and on sealed tables, and every order yields the same rows. So there is nothing
to record for a slice that is computed again.

## Measured

`scripts/python -m benchmarks.hostile --seeds 1000 1019 --variants …` at `8e34b1b`, seven seeds at a time on 32 cores that
had to wait for their host, so small differences are noise. A cell has the median and the worst regret against the best written order.

| Family | Cases | `0e7f972` | Pivots alone | Reduce first | Rows choose | Both |
|---|---|---|---|---|---|---|
| Narrow band | 9 | 0.61, **12** | 0.47, 0.55 | 0.52, 0.57 | 0.51, 0.61 | 0.50, 0.57 |
| Late skew | 9 | 0.94, **3.19** | 0.63, 0.98 | 0.66, 0.88 | 0.67, 1.07 | 0.64, 0.88 |
| Halves | 6 | 0.21, 0.88 | 0.20, 0.28 | 0.17, 0.18 | 0.29, 0.40 | 0.18, 0.19 |
| Rare keys | 9 | 1.02, 1.30 | 0.98, 1.10 | 1.02, 1.26 | 1.00, 1.04 | 1.02, 1.28 |
| Hidden rows | 6 | 0.76, 0.91 | 0.71, 0.79 | 0.70, 0.81 | 0.69, 0.74 | 0.72, 0.75 |
| Triangle | 6 | 0.91, 1.40 | 1.16, **1.68** | 1.25, **1.81** | 0.42, 1.23 | 0.34, 0.52 |
| Clique | 7 | 0.81, **1.61** | 0.96, **1.72** | 0.98, **1.84** | 0.70, 0.79 | 0.54, 0.63 |

A run is given up at 12. Regret is mostly below 1 because the written orders run without runtime filters.

Reducing first changes no family's verdict. In a cycle nearly every edge has a partner in each other table, so there is
nothing to drop. Rows that choose are the only cure for cycles, so they stay. Both together were the best on cycles, but
filters that are sent whatever they save cost something in every query whose estimates are right. We did not measure how much, and
kept the rule that a filter must pay.

## Wrong guesses

- We expected rows that choose to win on halves, for which they were designed. Runtime filters already drop those rows, and
  choosing made the family slower, 0.29 against 0.20. On acyclic joins the gain came from [the pivots](running-joins.md).
- A triangle with no statistics is not known for a cycle, since an unknown column is taken for a key, and it runs as two
  joins at a regret of up to 1.8. We let one join that is proved many-to-many take that benefit of the doubt from
  the others. The plan did not change, and we took it out again without finding why. [a19](bugs/a19-misses-of-the-fifth-promise.md) has the cause.
- Six of 40 seeds timed out, and we feared a hang. In the one that we examined, DuckDB was still making the table, with
  a remainder of 128 bits. Since that was mended, none of 244 has timed out.
