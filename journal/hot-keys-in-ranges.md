# How is a key divided that is hot on both sides?

**The problem.** Each shipment's latest earlier invoice of its customer: one customer has a third of both tables. Every task of that key sorted all of its invoices, so the key got about two tasks,
whatever the cluster. Cut finer, it had cost more with each worker. Invoices that did not fit a task were searched in chunks, which is a product of the sides again.

| Option | Verdict |
|---|---|
| Tiles: a part of the probe rows against a part of the build rows | Not built. Each probe row meets every part, and another step must pick the nearest. Work grows with the root of the tasks. |
| Keep one build row for each value of the inequality | Not built. It would do for dates, and not for timestamps. |
| A window over the union of both sides | Not built. It needs expressions that only lowering can define, and a carry that divided windows lack. |
| Ranges, with a stage that hands each the last row of the one before | Not needed, because of the next. |
| **Ranges that begin at a sampled build row** | Chosen. A sorted exchange already reports real keys. One that comes before a probe row either matches it or has an earlier key, so nothing before it can be nearest. |

It serves a lookup and an `EXISTS` whose only test is one inequality of two columns of one type. A band, or an operand such as `t - 1`, has no bound in the sorted bytes, and is divided as before.
Rows with one value of the inequality stay in one range, so two years of dates give a key at most 730 tasks. The build side is read without relays, which would not keep it sorted.

A lookup whose sides had been swapped could not be split at all. Its hot buckets now change sides again.

## What went wrong

- A relay packed the sorted build side as if it had no order. The simulator and `pivot_chaos` both found that at once.
- One test disagreed with DuckDB, on an `ASOF JOIN` with NULLs in its inequality. DuckDB's own correlated `max` gave our count.

## Hot groups that were passed on

A partial aggregate or a top-N rests when fewer than four rows in ten would go. A key with a fifth of the rows then reaches one task whole. So a bucket that would keep the last stage waiting
takes the first step once more, where it lies: there the key has nearly all rows, and the step pays. Freight 28 was suspected of this in the rehearsal, wrongly. Its large customers have half of the rows,
so its top-N never rests. The stand-ins had no top-N.

## Measured

`python -m benchmarks.hard_shapes hot_key --scale 4 --slots 1 --memory 192MiB`, with a partly optimised build, on one machine with a load of 200 to 300. **More workers still mean more work.**

| Workers | Processor seconds | Of the control |
|---|---|---|
| 6 | 5.2 | 2.2 |
| 48 | 19.0; and 39.6, 14.6 and 11.4 in single runs | 4.2 and 3.4 |
| 160 | stopped after 60 s | not reached |

Runs differ widely, and no slow one was profiled. In the last two, the stages account for about 4.5 processor seconds, and the query's own record for 9 to 10. The ranges take 1.4 of those, with their sorts.
The warm buckets, which are cut in 270 to 440 slices, take 2.1. Where the rest goes is not known. At scale 10 on four workers of three slots, the scene takes 1.85 times its control.

## Fewer slices, and a faster sort

A profile on 48 workers showed two causes. A lookup was expected to yield all of its pairs, so its warm buckets were cut into 319 slices, and each made pairs until it turned to searching.
It is now expected to yield one row, and its hot buckets search from the start. And a sorted exchange compared whole keys wherever their first twelve bytes were alike, as those of decimals are.
It now shares the sort operator's way, and so do ordered aggregates.

These are release builds of `f2e18eab` and `0b5f85c3` on twelve cores, one after the other, and each figure is the median of three runs. The two changes were not timed apart, but only the sort bears on the last two rows.

| | Aim | Before | After |
|---|--:|--:|--:|
| Processor seconds of the command above, on 6 workers | | 3.9 | 4.0 |
| On 48 | | 11.5 | 7.7 |
| On 160 | 8.0 | Not run again | **18.1**, in 1.7 s |
| At scale 10 on four workers of three slots: `hot_key` over its control | 2 | 1.79 | 1.19 |
| `string_agg` | 2 | 10.5 | 1.79 |
| `window_rank` | 2 | 3.85 | **3.43** |

**On 160 workers** one run's stages took 4.1 processor seconds, and sending its rows 6.6, against 0.6 on six workers. Each of 136 attempts at a range reads from all 39 sorted outputs, with no relay.
The other 7 s are in no step of the query, and were not profiled. The control takes 3.8 s there, against 1.5 on six.

**A rank over one partition** sorts its rows three times: for the exchange, for the edges of the ranges, and for the window. Its control sorts them once, in partitions of a hundred rows. Before the change those took 2.6, 1.0 and 1.1
processor seconds, against 0.8. The second sort would go if a range's edges were only counted, and the third if readers merged the sorted runs.
