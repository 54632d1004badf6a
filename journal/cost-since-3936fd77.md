# What did the fixes since `3936fd77` cost?

By `044f2de5`, a lookup takes 16% more time (1.2 ms), a query of no table 17% (0.2 ms), and a large `array_agg` 10%.
An ordered `string_agg` takes 27% less, and several `DISTINCT` calls 13% less. TPC-H as a whole and the freight joins are within the noise of three runs.
No difference was traced to a fix. That of the lookups would fit the second sync that rec33 added with SQLite.

## Time, up to `044f2de5`

    cargo build --release -p pivotwell
    scripts/python -m benchmarks.fix_costs

On 32 cores of an AMD EPYC that ran nothing else of ours, three runs of each program in turn, at scale 1.
Both ran the script of `044f2de5`, each with its own harness. Every answer equalled DuckDB's. In every run the cores waited under 1 s for their host.
Times are medians in milliseconds, with their ranges. A ratio is bold where the two ranges do not overlap.
With three runs each, that happens by chance to one part in ten. Those of TPC-H 2 are only 0.2 ms apart.
The other three slower parts also had slower medians in both earlier measurements, with ranges that overlapped or touched.
In all, 20 of the 28 medians are slower by 2% or more, so a small general slowdown is not ruled out.

| Part | `3936fd77` | `044f2de5` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 1,614 (1,499 to 1,654) | 1,609 (1,600 to 1,739) | 1.00 |
| TPC-H 1 | 58 (55 to 66) | 58 (56 to 64) | 1.00 |
| TPC-H 2 | 48 (45 to 48) | 49 (48 to 53) | **1.03** |
| TPC-H 8 | 78 (77 to 83) | 83 (81 to 89) | 1.07 |
| TPC-H 14 | 46 (43 to 48) | 52 (48 to 53) | 1.13 |
| TPC-H 17 | 68 (61 to 70) | 67 (63 to 76) | 0.99 |
| TPC-H 20 | 62 (62 to 69) | 65 (62 to 74) | 1.05 |
| The 30 freight joins, true statistics | 1,561 (1,542 to 1,576) | 1,623 (1,496 to 1,674) | 1.04 |
| The same, `inverted` statistics | 1,536 (1,530 to 1,589) | 1,608 (1,417 to 1,646) | 1.05 |
| A join that spills 422 MiB | 2,340 (2,288 to 2,346) | 2,442 (2,183 to 2,499) | 1.04 |
| A window with a `RANGE` frame | 164 (141 to 164) | 168 (162 to 178) | 1.02 |
| 200 inserts of one row | 2,532 (2,412 to 2,621) | 2,642 (2,558 to 3,151) | 1.04 |
| 200 Flight SQL connections that each insert and commit | 6,060 (5,626 to 6,539) | 6,032 (5,970 to 7,880) | 1.00 |
| 200 lookups | 1,488 (1,465 to 1,560) | 1,720 (1,710 to 1,749) | **1.16** |
| 200 queries of no table | 258 (253 to 261) | 301 (292 to 348) | **1.17** |
| 200 queries through a view | 1,498 (1,314 to 1,538) | 1,571 (1,450 to 1,875) | 1.05 |
| 100 tables made and dropped | 1,249 (1,225 to 1,351) | 1,371 (1,270 to 1,393) | 1.10 |
| 20 lookups in a hiding view, by `=` | 694 (638 to 765) | 757 (728 to 836) | 1.09 |
| The same, by `IN` | 204 (201 to 244) | 245 (223 to 261) | 1.20 |
| 300,000 decimals sent to the client | 30 (28 to 31) | 27 (25 to 29) | 0.91 |
| The same, through `coalesce` | 29 (28 to 30) | 31 (29 to 31) | 1.06 |
| `COPY lineitem TO` Parquet | 499 (456 to 506) | 510 (489 to 544) | 1.02 |
| `lineitem` into a stored table | 540 (528 to 569) | 566 (550 to 603) | 1.05 |
| The same, by `COPY FROM` CSV | 1,554 (1,520 to 1,740) | 1,660 (1,605 to 1,797) | 1.07 |
| `array_agg` of its comments | 379 (375 to 396) | 418 (405 to 427) | **1.10** |
| `string_agg` of them with `ORDER BY` | 489 (469 to 518) | 357 (352 to 362) | **0.73** |
| Several `DISTINCT` calls in 192 MiB | 513 (478 to 598) | 445 (425 to 467) | **0.87** |
| All of `lineitem` over Flight SQL | 1,599 (1,408 to 1,694) | 1,545 (1,328 to 1,566) | 0.97 |

### Not timed

- Commits after `044f2de5`, which change the scheduler's placement (run26) and what a transaction records of its reads (sto16, sto17), among others.
- Recursions (run22 to run26), computed series (c47, sql33), subqueries under a `LIMIT` (run16, sql28), `mode` (run20), `DISTINCT` windows (sql32) and n8's functions of floats.
- Transactions of several statements (rec32, run19, sto14), JDBC outside UTC (cli35), and many texts sent to a PostgreSQL client (cli37).
- A PostgreSQL catalog, several coordinators, concurrent clients, buckets, Iceberg, larger scales, and the time that a fault or a recovery adds.

## Availability and formats after `065657d9`

These are the main costs, also of fixes after `044f2de5`. Each bug's file in [`bugs/`](bugs/) has its whole cost.

| Where | Cost in availability |
|---|---|
| Recoveries | `RECOVER` may need an `ACCEPT`, or two (ops40, ops54, ops62, ops69). It may wait for the last replica (ops72), or need a disk that is no replica stopped (ops64). A standby that missed both a doubtful proof and the departure of most replicas needs a backup restored (ops57). |
| Restarts | A worn worker's restart can take the 25 s of a drain (r12). After a long stop, queries stay `running` for 10 s more (rec34, rec37). Beside a wrong clock, a client has 10 s to return, and not 60 (rec37). |
| Reconnections | A client may get a needless 25P02 (cli32, cli42), or 08007 for a commit of which it did hear (cli33, cli40, cli45). A rollback may wait until the catalog is proven (cli33). |
| Transactions | Some that export or read a table and drop it must run again (sto14, sto16, sto17). The loss of both copies of some limits' rows is 40001 (run19). |
| Queries | A joined recursion of no table needs a worker (run23). A stage may wait behind more than 128 older ones (run26). More views are computed whole (sec16, sec18). A subscript of `column \|\| indkey::int2[]` is refused (sql38). |
| External files | Some folders with marks are refused (lak24, lak29). Files that each add another column need both declared (lak20), and some headers `('header' 'true')` (led19). |

| Where | Changed format |
|---|---|
| The catalog | The table `former_workers` (ops50, ops58), an entry in an index for each write of an explicit transaction (rec32), and a note in a column's metadata (lak20). An earlier version's very long name must be copied to a shorter one before a move to PostgreSQL (ops59). |
| Nodes' folders | The stamp has one more number (ops40). |
| Between nodes | One more field each in a write's plan (cli37), a coordinator's news (rec35) and a query's columns (run17). |
| Clients | A text with a NUL no longer reaches a PostgreSQL client whole (cli37). A program that read the last value under `id` now reads the first (cli39). |
| Logs and history | Each table and view has a line of its own in the log (sec17), and each try a row in the history (rec39). |

## Earlier: time up to `065657d9`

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

## Earlier: time up to `a7c335f5`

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
