# What did the correctness fixes cost?

The fixes after `40717ff6` have one clear cost: a lookup in a view that hides rows by `= (SELECT …)` takes 43 ms, up from 19.
TPC-H's median is 13% higher and the freight joins' 11%, but the runs were too noisy to confirm or rule out a cost of that size.

Before that, hundreds of bugs were fixed after `2a11e0a`, with no work on speed. By `fdbcb376`, TPC-H and the freight joins were
4 to 8% slower, which is within the noise. An insert of one row takes 5.7 ms more, a query through a view 2.9 ms, and a lookup 1.2 ms.
Median regret is about 0.03 higher, and the worst is still above 1.5 now and then with `file_statistics = off`.

## The fixes and the query profile, from `40717ff6` to `7e7b0577`

That commit is "Design one rule of recovery, by cost". The machine and the cluster are as under [Time](#time), with three runs each in
turn, the old program first. Both programs ran under the benchmark of `3936fd77`. No run failed, and every query's answer equalled DuckDB's.

    scripts/python -m benchmarks.fix_costs --scale 2 --parts tpch short freight catalog hiding decimals
    scripts/python -m benchmarks.fix_costs --scale 1 --parts spill distincts

Times are medians in milliseconds, with their ranges. A ratio is bold where the two ranges do not overlap.

| Part | `40717ff6` | `7e7b0577` | New over old | In each turn |
|---|---|---|---|---|
| TPC-H, all 22 | 2,438 (2,435 to 2,468) | 2,765 (2,141 to 2,940) | 1.13 | 0.88, 1.19, 1.13 |
| TPC-H 1 | 97 (88 to 103) | 108 (84 to 112) | 1.12 | 0.95, 1.16, 1.05 |
| TPC-H 2 | 63 (61 to 67) | 79 (51 to 80) | 1.25 | 0.80, 1.19, 1.31 |
| TPC-H 17 | 94 (88 to 100) | 87 (78 to 112) | 0.93 | 0.83, 1.27, 0.87 |
| TPC-H 20 | 100 (99 to 103) | 121 (93 to 139) | 1.20 | 0.90, 1.40, 1.20 |
| The 30 freight joins, true statistics | 2,226 (2,000 to 3,305) | 2,475 (1,959 to 2,546) | 1.11 | 0.98, 1.14, 0.75 |
| The same, `inverted` statistics | 2,230 (2,006 to 3,228) | 2,439 (2,002 to 2,726) | 1.09 | 1.00, 1.22, 0.76 |
| A join that spills 422 MiB | 2,326 (2,251 to 2,850) | 2,498 (2,290 to 2,827) | 1.07 | 1.02, 1.22, 0.88 |
| 200 inserts of one row | 3,771 (2,232 to 4,812) | 3,581 (2,534 to 4,248) | 0.95 | 1.14, 1.13, 0.74 |
| 200 lookups | 2,391 (1,910 to 2,421) | 1,864 (1,471 to 2,524) | 0.78 | 0.77, 1.06, 0.77 |
| 200 queries of no table | 453 (374 to 676) | 293 (225 to 609) | 0.65 | 0.60, 1.34, 0.43 |
| 200 queries through a view | 1,846 (1,718 to 2,865) | 1,859 (1,313 to 2,601) | 1.01 | 0.76, 1.41, 0.65 |
| A `RANGE` window with an offset | 297 (288 to 355) | 367 (303 to 382) | 1.23 | 1.02, 1.33, 1.03 |
| `COPY lineitem TO` Parquet | 1,030 (816 to 1,098) | 1,082 (849 to 1,211) | 1.05 | 1.04, 1.18, 0.99 |
| 100 tables created and dropped | 1,471 (1,294 to 1,849) | 1,603 (1,091 to 1,732) | 1.09 | 0.84, 1.18, 0.87 |
| 20 lookups in a view that hides rows by `= (SELECT …)` | 387 (265 to 450) | 852 (768 to 1,021) | **2.20** | 2.90, 2.64, 1.89 |
| The same, by `IN (SELECT …)` | 278 (184 to 335) | 272 (182 to 344) | 0.98 | 0.99, 1.24, 0.81 |
| 300,000 prices sent to the client | 31 (25 to 35) | 27 (26 to 37) | 0.85 | 1.05, 1.17, 0.73 |
| The same, as `coalesce(price, 0)` | 35 (25 to 37) | 28 (28 to 40) | 0.81 | 1.10, 1.13, 0.77 |
| `DISTINCT` aggregates beside `approx_distinct` | 3,719 (3,021 to 3,916) | 602 (553 to 603) | **0.16** | 0.18, 0.16, 0.15 |

**The runs were noisy.** Nothing else ran on the virtual machine, but its host was shared. In the old program's three runs, the virtual
cores waited 0.1, 0.3 and 4.8 s for the host, and in the new one's 0.4, 3.2 and 1.1 s. The old program's inserts varied twofold.

- **TPC-H may be slower.** The new program was 12% faster in the first turn, which was the quietest, and 19% and 13% slower in the others.
  The old one's three times were within 2% of each other. The profile's own cost was not isolated, so this needs more runs.
- **The hiding view** has 3 million rows below it and shows a fifth. With `=` it is now [computed whole](isolated-views.md) for each lookup,
  so expect the cost to grow with the table. With `IN` a lookup takes 14 ms in both programs.
- **The `DISTINCT` aggregates** read 150,000 rows of a series, on one worker of two cores and 192 MiB. They are six times as fast, most likely by [the sort that counts bytes](tiny-batches-in-a-sort.md).
- The `RANGE` window was slower in all three turns, though the ranges overlap.

Not timed were the fixes after `7e7b0577`, regret, Flight SQL, recursions, zones, several coordinators, and loads of CSV.

## All the fixes up to `fdbcb376`

That commit is "Keep a series that fits a row as a list (c46)". The machine and the first two commands are those under
[Time](#time), with three runs each in turn. Each run ended with this one. No run failed, and every answer equalled DuckDB's.

    scripts/bench freight --scale 3 --slots 1 --memory 2GiB --parts regret --lies too_small too_large --repeats 1

Times are medians in milliseconds, with their ranges. A ratio is bold where the two ranges do not overlap.

| Part | `2a11e0a` | `fdbcb376` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 2,142 (2,052 to 2,314) | 2,307 (2,105 to 2,354) | 1.08 |
| TPC-H 1 | 97 (93 to 97) | 93 (90 to 96) | 0.96 |
| TPC-H 2 | 57 (55 to 57) | 62 (60 to 64) | **1.10** |
| TPC-H 17 | 74 (73 to 85) | 86 (76 to 90) | 1.17 |
| TPC-H 20 | 86 (85 to 98) | 91 (90 to 102) | 1.05 |
| The 30 freight joins, true statistics | 2,125 (1,966 to 2,149) | 2,223 (2,077 to 2,481) | 1.05 |
| The same, `inverted` statistics | 2,058 (1,951 to 2,113) | 2,140 (2,071 to 2,205) | 1.04 |
| A join that spills 422 MiB | 2,363 (2,230 to 2,438) | 2,321 (2,282 to 2,331) | 0.98 |
| 200 inserts of one row | 1,995 (1,967 to 2,618) | 3,142 (3,014 to 3,345) | **1.57** |
| 200 lookups | 1,759 (1,255 to 1,848) | 1,996 (1,882 to 2,045) | **1.13** |
| 200 queries of no table | 287 (196 to 395) | 388 (332 to 442) | 1.35 |
| 200 queries through a view | 1,343 (1,022 to 1,633) | 1,916 (1,675 to 1,963) | **1.43** |
| A `RANGE` window with an offset | 650 (542 to 684) | 322 (286 to 324) | **0.50** |
| `COPY lineitem TO` Parquet | 972 (900 to 980) | 978 (912 to 1,003) | 1.01 |

| Regret of the freight joins, in each of the three runs | `2a11e0a` | `fdbcb376` |
|---|---|---|
| Median, with file statistics | 1.03, 1.02, 1.04 | 1.05, 1.04, 1.05 |
| Worst, with file statistics | 1.34, 1.33, 1.27 | 1.37, 1.40, 1.36 |
| Median, with `file_statistics = off` | 1.04, 1.02, 1.03 | 1.06, 1.06, 1.07 |
| Worst, with `file_statistics = off` | 1.68, 1.35, 1.53 | 1.31, 1.36, 1.64 |

The old program's two ratios above 1.5 are `13_wide_rows` under `too_small` (a25). **The new one's 1.64** is
`03_correlation_across_a_join` under `too_large`. Each regret is of single timings.

**The 1.64 did not hold when it was repeated.** The last command ran again with `--queries 03 13 --repeats 7`, three times over, on a
quiet machine of the same kind and with the engine of `40717ff6`. Under `too_large` with `file_statistics = off`, 03 had the regrets 1.06,
1.01 and 1.00, and neither query was above 1.06 under either lie. Its 21 single timings took 119 to 182 ms, against 114 to 154 with true
statistics. The slowest three were each the first of their seven: 182, 170 and 168 ms. The benchmark warms up only the cluster with true
statistics, so a single repeat sets a cold run against a warm one. That is the likely cause, and it was not traced further.

No difference was traced to a fix. Later commits were not timed. Nor was what is under [Not timed](#not-timed), zones (s38),
loads of many files (f41, f42), `unnest` (c45) or windows over nested texts (c44).

### Formats, protocols and availability after `1f7532c7`

These are the main changes. Each bug's file in [`bugs/`](bugs/) has its whole cost.

| Where | What changed |
|---|---|
| The catalog | The migrations `passes` (k67) and `server-runs` (s39), a counter `home` (p26), and marks on some new columns (q115, q120). After a restore, ids of queries have 14 digits (p45). Each coordinator reads the home and the open epochs once a second (p26, p44). |
| Between nodes | A projection can hold a number, and a recursion has one more field (a32), as have the coordinators' news (c28) and a file (g27). There is a new aggregate (a23). An older coordinator's journal may replay to other decisions (a25, a26). |
| Stored files | They may hold infinite dates and timestamps, which earlier versions refuse or misread (k62). |
| Flight SQL | A pass has a version, and its session makes a synced write at each `SET` and at each begin, first change and end of a transaction (k67). An open `BEGIN` without a pass is refused (k73). After a failed ending a client must roll back (k72). |
| Commits | With zones they take two round trips to another zone, and wait up to some 40 s if all others hang (s38). In an outage of the database one waits up to 45 s, then ends in doubt (s41). |
| Failovers and restores | With several coordinators, an asynchronous failover ends every connection (s42). The first start after a restore waits for the workers, and may need `ACCEPT CATALOG` (p48). |
| Queries | A running query can be queued again (c39), and a displaced attempt's work is lost (c38). Some sort once more (q127, x26), and a recursion runs at most a round ahead of its reader (a32). |
| Loads and catalogs | Outside UTC, Parquet files that disagree about a column's zone may be refused (f41). A catalog's other address needs its own `--allow-path` (g26). |

## All the fixes up to `21e843f4`

That commit is "Refuse a catalog's URL of another kind (s35)". The machine and the first two commands are those under
[Time](#time), with three runs each in turn. Each run ended with this one. Every answer equalled DuckDB's.

    scripts/bench freight --scale 3 --slots 1 --memory 2GiB --parts regret --lies too_small too_large --repeats 2

Times are medians in milliseconds, with their ranges. A ratio is bold where the two ranges do not overlap.

| Part | `2a11e0a` | `21e843f4` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 2,098 (1,958 to 2,150) | 2,286 (2,216 to 2,455) | **1.09** |
| TPC-H 1 | 85 (84 to 95) | 102 (100 to 115) | **1.20** |
| TPC-H 2 | 55 (49 to 55) | 54 (54 to 64) | 0.99 |
| TPC-H 17 | 77 (76 to 78) | 90 (83 to 96) | **1.16** |
| TPC-H 20 | 94 (83 to 102) | 97 (88 to 98) | 1.03 |
| The 30 freight joins, true statistics | 1,968 (1,967 to 2,006) | 2,126 (2,109 to 2,282) | **1.08** |
| The same, `inverted` statistics | 1,888 (1,856 to 1,906) | 2,066 (2,060 to 2,298) | **1.09** |
| The same, true, at scale 3 on workers of one core | 3,981 (3,541 to 3,995) | 4,179 (4,088 to 4,245) | **1.05** |
| A join that spills 422 MiB | 2,300 (2,209 to 2,362) | 2,367 (2,311 to 2,403) | 1.03 |
| 200 inserts of one row | 2,192 (2,099 to 2,295) | 2,834 (2,767 to 3,174) | **1.29** |
| 200 lookups | 1,558 (1,338 to 1,569) | 1,711 (1,676 to 1,891) | **1.10** |
| 200 queries of no table | 236 (201 to 250) | 299 (248 to 322) | 1.27 |
| 200 queries through a view | 1,238 (1,077 to 1,259) | 1,585 (1,262 to 1,713) | **1.28** |
| A `RANGE` window with an offset | 570 (551 to 585) | 314 (282 to 320) | **0.55** |
| `COPY lineitem TO` Parquet | 904 (876 to 956) | 996 (931 to 1,004) | 1.10 |

| Regret of the freight joins, in each of the three runs | `2a11e0a` | `21e843f4` |
|---|---|---|
| Median, with file statistics | 1.01, 1.00, 1.03 | 1.02, 1.05, 1.03 |
| Worst, with file statistics | 1.19, 1.31, 1.23 | 1.23, 1.26, 1.31 |
| Median, with `file_statistics = off` | 1.02, 1.00, 1.04 | 1.03, 1.05, 1.03 |
| Worst, with `file_statistics = off` | 1.50, 1.36, 1.69 | 1.43, 1.73, 1.54 |

The last row is always `13_wide_rows` under `too_small`, which was **above 1.5 in two runs of three with either program**.
With true statistics it takes about 75 ms, which counts as 100. No other query was above 1.31.

No difference was traced to a fix. Not timed were large loads of stored tables (c33),
medians and `DISTINCT` in partial aggregates (c27), cyclic joins (a19), plain `numeric` in external files (q87, q101) or
TLS handshakes (m8). The sections below are earlier measurements, of parts of the same fixes.

## Time

These are the first 220 or so fixes, up to `7312a1f`.
Build each commit with `cargo build --release --locked -p pivotwell`. Then, for each program in turn:

    export PIVOTWELL=CHECKOUT/target/release/pivotwell
    scripts/python -m benchmarks.fix_costs --scale 2 --parts tpch short freight
    scripts/python -m benchmarks.fix_costs --scale 1 --parts spill

The programs took turns, three runs each, on 32 virtual AMD EPYC cores that ran nothing else. There were four workers of
three cores and 4 GiB (256 MiB for the spill), and a SQLite catalog. Every answer equalled DuckDB's. Times are
medians in milliseconds, with their ranges. **A ratio is bold where the two ranges do not overlap.**

| Part | `2a11e0a` | `7312a1f` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 1,961 (1,866 to 2,307) | 2,135 (2,060 to 2,198) | 1.09 |
| TPC-H 1 | 80 (76 to 95) | 98 (82 to 98) | 1.22 |
| TPC-H 2 | 50 (44 to 62) | 55 (53 to 57) | 1.08 |
| TPC-H 17 | 72 (65 to 76) | 79 (72 to 80) | 1.09 |
| TPC-H 20 | 81 (80 to 86) | 89 (79 to 89) | 1.10 |
| The 30 freight joins, true statistics | 2,014 (1,946 to 2,087) | 1,988 (1,832 to 2,142) | 0.99 |
| The same, `inverted` statistics | 2,000 (1,862 to 2,099) | 1,996 (1,870 to 2,135) | 1.00 |
| A join that spills 422 MiB | 2,313 (2,229 to 2,382) | 2,412 (2,064 to 2,444) | 1.04 |
| 200 inserts of one row | 1,978 (1,959 to 2,292) | 2,301 (2,138 to 2,409) | 1.16 |
| 200 lookups | 1,467 (1,346 to 1,472) | 1,602 (1,356 to 1,700) | 1.09 |
| 200 queries of no table | 233 (220 to 247) | 300 (257 to 366) | **1.29** |
| 200 queries through a view | 1,066 (907 to 1,070) | 1,285 (1,089 to 1,465) | **1.21** |
| A `RANGE` window with an offset | 581 (510 to 700) | 296 (281 to 305) | **0.51** |
| `COPY lineitem TO` Parquet | 878 (760 to 932) | 914 (873 to 932) | 1.04 |

Runs of one program differed by up to two fifths, so three runs cannot tell the other ratios from noise. Still, the new
program was the slower in all three turns for the inserts and the lookups. No difference was traced to a fix.

## Not timed

- Larger scales, TPC-DS, the music suite, the peak hour, and the time that a fault adds.
- A PostgreSQL catalog, several coordinators, logins, long transactions and Flight SQL.
- Buckets, Iceberg, CSV, and large loads of stored tables.

## Formats and protocols

These are the main changes. Each bug's file in [`bugs/`](bugs/) has its whole cost, in availability too.

| Where | What changed |
|---|---|
| The catalog | New columns for copies (p1), a coordinator's epoch (p5), what a view reads (q5) and the history (x9), and a new table (x9). A table's layout has more parts at its end (q4, q35), and older layouts are still read. **Earlier versions do not open the catalog afterwards.** |
| Nodes' folders | The coordinator has a file `stamp` (p8), and every node an empty file that marks its folder (x13). The first start after an upgrade needs most of the disks, or `ALTER SYSTEM ACCEPT CATALOG` (p8). |
| Between nodes | A join key has one more field (a3), and some sums' partial states one more column (o11). Disks travel with each task that writes (p3), and commits are told to the disks (p8). Partition columns have a note and their values (f5, f11). There is a new startup code (g10), and new fields in the coordinators' news (g10, x9). |
| Spill files | They have checksums (c1). |
| Parquet that is written | Exports have page checksums, and row groups of about 16 MiB in place of 32 (f30). Some columns are now in milliseconds (f19). Very wide files have no dictionaries, and are larger (c14). |
| CSV that is written | Booleans are `t` and `f`, timestamps have a space and PostgreSQL's offset, and whole floats have no `.0` (f4). |
| Buckets | One exported file always goes as a multipart upload (g4). |
| Clients | `CHAR` values keep their spaces, and have the type `bpchar` (q37). An `Execute` that no message follows waits 250 ms (k2). |

## The fixes from `8357d6af` to `d547798a`

The same commands, on the same kind of machine, three runs each in turn. An insert of one row became slower by about 5 ms, and
a query through a view by about 1.5 ms. TPC-H and the freight joins did not change by more than the noise.

| Part | `8357d6af` | `d547798a` | New over old |
|---|---|---|---|
| TPC-H, all 22 | 2,255 (2,136 to 2,293) | 2,324 (2,164 to 2,431) | 1.03 |
| TPC-H 1 | 84 (82 to 88) | 84 (83 to 108) | 1.00 |
| TPC-H 2 | 59 (54 to 60) | 57 (54 to 69) | 0.97 |
| TPC-H 17 | 86 (80 to 88) | 90 (79 to 100) | 1.05 |
| TPC-H 20 | 92 (87 to 105) | 103 (89 to 108) | 1.12 |
| The 30 freight joins, true statistics | 2,119 (1,992 to 2,160) | 2,209 (1,974 to 2,272) | 1.04 |
| The same, `inverted` statistics | 2,026 (1,938 to 2,057) | 2,134 (1,763 to 2,282) | 1.05 |
| A join that spills 422 MiB | 2,408 (2,187 to 2,491) | 2,356 (2,151 to 2,692) | 0.98 |
| 200 inserts of one row | 2,296 (2,263 to 2,334) | 3,373 (3,228 to 3,672) | **1.47** |
| 200 lookups | 1,530 (1,378 to 1,639) | 1,817 (1,516 to 1,988) | 1.19 |
| 200 queries of no table | 271 (231 to 320) | 298 (292 to 322) | 1.10 |
| 200 queries through a view | 1,258 (1,186 to 1,260) | 1,571 (1,400 to 1,638) | **1.25** |
| A `RANGE` window with an offset | 323 (312 to 324) | 306 (288 to 316) | 0.95 |
| `COPY lineitem TO` Parquet | 948 (920 to 961) | 978 (976 to 987) | **1.03** |

No difference was traced by experiment. A commit now waits for two more syncs (p16), and on SQLite each query for one (p29).
The benchmarks have [false against true statistics](earlier-benchmarks.md#regret-after-the-correctness-fixes), with faults too.

| Where | What changed, also after `d547798a` |
|---|---|
| The catalog | The migrations `ended-tokens` (x20) and `timelines` (p30). A file's description has a new last part (s29). |
| Workers' folders | The file `.pivotwell-archive` (p16). |
| Between nodes | Nodes of different sources no longer mix (p28). Workers have new requests (p16), a slice one more range for each stored file (s29), and the coordinators' news one more field (k44). A recursion names the columns that it compares (q52). |
| Stored files | A plain `numeric` is a struct of one text, with which earlier versions cannot compute (q31). An array of arrays has one more note (q56). |
| Exports | 20 bytes of checksums before a footer (f32), the logical type `UUID` (f37), and a longer name for the staging folder (f34). |
| Buckets | One more request for each listing, at a store that does not say whether a page is the last (g21). |
| Clients | Tokens are longer (x20). A seed of `TABLESAMPLE` takes other rows of a stored table than before (s29). |

## Formats and protocols after `04ec5247`

| Where | What changed |
|---|---|
| The catalog | A new kind of rounding (q100), marks and roundings on some new columns (q78, q106), the instant beside a definition's zone (q91), and a count of recoveries (x25). A restore skips ten million ids of queries (p38). |
| Nodes' folders | The coordinator's `stamp` has three more words (p26). After a reboot, or as one of several, a coordinator waits for half of the disks. |
| Between nodes | Only X25519 is offered, and new keys are P-256. Older certificates work (m8). Workers have one more request (s26). `ALTER WORKER` waits for most disks (p37). |
| External files | A column that is declared `numeric`, or is an undeclared `decimal(38, 20)`, is a plain `numeric`, by which no row group is skipped (q87, q101). The first `*` on a table reads every footer that has not been read (g22, g24). |
| Clients | Nested JSON is text over Flight SQL (k61). `CREATE TABLE AS` refuses `current_time` (q96). |
