# What did the fixes since `3936fd77` cost?

Nothing that three runs can tell from noise. A short query may take up to 1 ms more, which would fit the read of the catalog that rec25 added.

## Time, up to `a7c335f5`

    scripts/python -m benchmarks.fix_costs

On 32 cores of an AMD EPYC that ran nothing else of ours, three runs of each program in turn. Every answer equalled DuckDB's.
Times are medians in milliseconds, with their ranges. Only the ranges of the `DISTINCT` calls do not overlap.
In the old program's first run its cores waited 377 s for their host, and in the others under 3 s. So the old ranges are too wide.

| Part | `3936fd77` | `a7c335f5` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 1,599 (1,598 to 1,700) | 1,651 (1,543 to 1,946) | 1.03 |
| The 30 freight joins, true statistics | 1,497 (1,463 to 1,519) | 1,506 (1,413 to 1,721) | 1.01 |
| The same, `inverted` statistics | 1,460 (1,451 to 1,512) | 1,449 (1,417 to 1,675) | 0.99 |
| A join that spills 422 MiB | 2,301 (2,224 to 2,357) | 2,295 (2,202 to 2,554) | 1.00 |
| 200 inserts of one row | 2,554 (2,400 to 3,014) | 2,785 (2,596 to 2,789) | 1.09 |
| 200 lookups | 1,628 (1,533 to 1,755) | 1,669 (1,658 to 1,724) | 1.03 |
| 200 queries of no table | 291 (240 to 348) | 326 (322 to 329) | 1.12 |
| 200 queries through a view | 1,307 (1,230 to 1,896) | 1,534 (1,516 to 1,633) | 1.17 |
| 100 tables made and dropped | 1,349 (1,220 to 1,489) | 1,232 (1,219 to 1,407) | 0.91 |
| 20 lookups in a hiding view, by `=` | 708 (643 to 911) | 659 (637 to 742) | 0.93 |
| The same, by `IN` | 241 (185 to 289) | 228 (178 to 258) | 0.94 |
| `COPY lineitem TO` Parquet | 488 (459 to 514) | 518 (514 to 524) | 1.06 |
| `lineitem` into a stored table | 531 (504 to 621) | 558 (539 to 560) | 1.05 |
| `array_agg` of its comments | 412 (397 to 508) | 415 (405 to 427) | 1.01 |
| Several `DISTINCT` calls in 192 MiB | 536 (505 to 559) | 438 (424 to 495) | 0.82 |
| All of `lineitem` over Flight SQL | 1,487 (1,367 to 1,823) | 1,339 (1,298 to 1,521) | 0.90 |

## Regret on stored tables

Scale 10, on four workers of three slots and 4 GiB. Each query ran under true statistics and three lies, with and without `file_statistics`.
A ratio is of the medians of three turns, with a floor of 0.1 s. Each program had one such run of each suite, on the same machine.

| | `3936fd77` | `a7c335f5` |
|---|---|---|
| Freight: over 1.5, median, worst | 2 of 180, 1.00, 1.82 | 0 of 180, 1.00, 1.34 |
| TPC-H: the same | 0 of 132, 0.98, 1.35 | 0 of 132, 0.97, 1.14 |

The old program's two misses are of freight 24, in the run that waited for its host. Its times under true statistics went from 0.21 to 0.54 s.
