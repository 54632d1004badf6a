# What did the fixes since `3936fd77` cost?

No slowdown that three runs can tell from noise. An ordered `string_agg` takes 26% less time, several `DISTINCT` calls 12% less, and TPC-H 17 6% less.
A short query may take up to 1 ms more, which would fit the read of the catalog that rec25 added.

## Time, up to `065657d9`

    scripts/python -m benchmarks.fix_costs

On 32 cores of an AMD EPYC that ran nothing else of ours, three runs of each program in turn, both with the script of `065657d9`. Every answer equalled DuckDB's.
Times are medians in milliseconds, with their ranges. In every run the cores waited under 1 s for their host.
Only the ranges of the ordered `string_agg`, the `DISTINCT` calls and TPC-H 17 do not overlap, and all three are faster.
Those of the decimals through `coalesce`, whose median is slower, just touch at 30.9 ms.

| Part | `3936fd77` | `065657d9` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 1,764 (1,726 to 1,776) | 1,749 (1,715 to 1,755) | 0.99 |
| TPC-H 1 | 63 (59 to 64) | 60 (59 to 64) | 0.96 |
| TPC-H 2 | 53 (50 to 56) | 50 (44 to 53) | 0.95 |
| TPC-H 8 | 86 (82 to 90) | 86 (85 to 88) | 1.01 |
| TPC-H 14 | 52 (49 to 52) | 53 (50 to 55) | 1.01 |
| TPC-H 17 | 74 (72 to 75) | 70 (67 to 70) | 0.94 |
| TPC-H 20 | 74 (69 to 75) | 73 (70 to 77) | 0.98 |
| The 30 freight joins, true statistics | 1,591 (1,555 to 1,622) | 1,621 (1,612 to 1,701) | 1.02 |
| The same, `inverted` statistics | 1,621 (1,508 to 1,672) | 1,630 (1,613 to 1,669) | 1.01 |
| A join that spills 422 MiB | 2,373 (2,202 to 2,436) | 2,405 (2,400 to 2,546) | 1.01 |
| A window with a `RANGE` frame | 181 (169 to 186) | 177 (162 to 179) | 0.98 |
| 200 inserts of one row | 2,730 (2,706 to 2,766) | 2,846 (2,730 to 3,281) | 1.04 |
| 200 Flight SQL connections that each insert and commit | 6,591 (6,509 to 6,633) | 6,811 (6,449 to 7,354) | 1.03 |
| 200 lookups | 1,593 (1,533 to 1,791) | 1,754 (1,574 to 1,852) | 1.10 |
| 200 queries of no table | 313 (273 to 334) | 329 (292 to 352) | 1.05 |
| 200 queries through a view | 1,443 (1,423 to 1,715) | 1,550 (1,514 to 1,758) | 1.07 |
| 100 tables made and dropped | 1,314 (1,261 to 1,355) | 1,450 (1,304 to 1,471) | 1.10 |
| 20 lookups in a hiding view, by `=` | 702 (697 to 709) | 735 (694 to 853) | 1.05 |
| The same, by `IN` | 218 (216 to 228) | 222 (214 to 237) | 1.02 |
| 300,000 decimals sent to the client | 27 (25 to 28) | 30 (27 to 36) | 1.09 |
| The same, through `coalesce` | 28 (27 to 31) | 31 (31 to 34) | 1.11 |
| `COPY lineitem TO` Parquet | 545 (534 to 548) | 524 (511 to 560) | 0.96 |
| `lineitem` into a stored table | 569 (559 to 574) | 577 (569 to 584) | 1.01 |
| The same, by `COPY FROM` CSV | 1,707 (1,561 to 1,803) | 1,730 (1,600 to 1,788) | 1.01 |
| `array_agg` of its comments | 417 (414 to 424) | 446 (417 to 446) | 1.07 |
| `string_agg` of them with `ORDER BY` | 499 (498 to 501) | 368 (360 to 381) | 0.74 |
| Several `DISTINCT` calls in 192 MiB | 508 (498 to 521) | 448 (443 to 450) | 0.88 |
| All of `lineitem` over Flight SQL | 1,403 (1,394 to 1,474) | 1,458 (1,348 to 1,462) | 1.04 |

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
