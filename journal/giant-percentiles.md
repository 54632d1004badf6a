# Giant percentiles, and deep pages

**The problem.** A median and a percentile of ten million rows in five groups took 22 s and spilled 2.5 GiB, with the cores 82% idle. The states were 360 rows, so they counted as few, and one task
sorted all their values on disk. More workers could not help.

## Options

| Option | |
|---|---|
| **Judge "few" by bytes** | Done. It gives each group a task, which is all that `mode`, `percentile_disc` and ordered aggregates get. |
| Select, and not sort, in that task | Faster, but a group of 10¹¹ values would still have to fit one worker's disk. Not built. |
| Sort the values in ranges, as for [a giant window](giant-windows.md) | It sorts everything three times to find two values. Not built. |
| Histograms of the leading bits | Exact and mergeable, but values that lie close together need a round for each 16 bits, and the planner cannot know how many. Not built. |
| Each task's own quantiles | Their error is certain, but every task must sort, and 15,000 tasks make a large summary. Not built. |
| **Bracket the percentile from a random sample** | Chosen. It is Floyd and Rivest's selection, with the values left where they lie. A round reads them twice and sorts only the sample. |

With *m* sampled values a round leaves at most 16/√*m* of a group, so 10¹¹ values take three rounds. Values at the ends of a bracket are counted, so ties cost nothing.

A bracket can miss, less than once in ten billion times. The counts show that, and the query then fails with an internal error. It cannot give a wrong value. A relay that is made again draws another
bracket, and states of different brackets still merge.

The query above now takes 3.0 s and spills nothing, and the median alone 1.3 s. That is one run of an unoptimised build on a very busy machine.
It misses the aim of twice the median alone, whose values are half as many: each call still lists its own.

## A deep `OFFSET`

From a million rows on, a window numbers the rows in ranges, and a filter keeps the page. That needed no new operator, but it sorts every row three times, and each slice no longer keeps only its first rows.
So it gains only with five slots or more. Counting each range, and sorting only those of the page, would do far less, and was not built.

## Still on one core

A giant group's `mode`, `percentile_disc`, `DISTINCT` median or ordered aggregate, and [the windows that cannot be divided](../docs/design.md#hot-keys). Those need each partition's total before its first row, which the edges of ranges could carry.
