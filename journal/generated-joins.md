# What do random joins show?

**The problem.** The suites are tuned to, and hold few joins that fan out. `benchmarks.generated` draws a schema and trees of 2 to 25 tables under an aggregate, writes each in no order,
and times it beside a form that groups whatever fans out, and one in a good order.

Its first 44 joins, on `394d83fa` with two million rows in the largest table, took up to **14 times** the processor time of their hand-written form, and up to **12 times** as much under a lie as under the truth.
The worst had two causes.

| Cause | Seen as |
|---|---|
| `aggregate_early` waited for a join to run. Its counts come with heartbeats. | 130 to 170 million pairs made before the pivot, where the whole query needs a tenth of a second |
| The order was the best for making all pairs. Only a side of that tree could be grouped. | A side with the aggregate's own key in it, which hardly shrinks, or one that had already fanned out to six million rows |

## Options

| Option | Verdict |
|---|---|
| Report counts sooner | Not built. It mends only the first. |
| Root the tree at the grouped table, and group each subtree that fans out | Not built. It needs a second model of costs, and a rule for cycles and for keys in several tables. |
| Keep every tree of a set that no other beats in both cost and rows | Not built. It is exact, and multiplies a search that is already bounded by effort. |
| **Let the search group either side of each join, and keep one tree a set** | Chosen. Trees are compared by their cost, and what their rows would cost to add up. The existing rewrite then groups each chosen side, from the bottom up. |

It runs only where some join is expected to make a million rows and twice its largest input, and must halve the cost of the best plain order. Keys that repeat on both sides are sampled for it,
even under true statistics, since no statistic says whether the same values are frequent in both.

## Measured

Processor time on three workers of two slots, under `too_small` and `too_large`. Each is one run of a partly optimised build, on an overloaded machine. A time under 0.1 s counts as 0.1. All answers were right.

| Joins | Regret, mean and worst | Over hand | Growth from 1 to 4 million rows |
|---|---|---|---|
| Seed 1, 44 joins, before, 2 million rows | 1.16, 12.03 | 1.34, 14.41 | not run |
| The same, after, 4 million rows. The work was tuned to these. | 1.05, 1.37 | 1.13, 1.93 | not run |
| Seed 7, 16 joins of up to 16 tables, not tuned to | 1.05, 1.33 | 1.07, 1.57 | 1.09, 1.57 |

Nine of seed 7's joins stay under 0.1 s, and its growth is overstated where the small size does. Drawing all 44 of that seed did not end in eight minutes.
