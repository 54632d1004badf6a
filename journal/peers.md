# How to compare with other engines honestly

**Decision.** DuckDB 2.0 and Hyper run in a Python environment of their own, each on tables that it has loaded, in turns with us on
the same twelve cores. Five new suites have shapes that the engine was not tuned to, and half of each is held out.

## The problem

The README said that we take 0.55 of DuckDB's time on the freight joins, and 0.81 on TPC-H. That was against the tests' referee,
DuckDB 1.5.5 or older, reading Parquet, on queries that we had tuned to, at scale 30. People who want speed load their tables, and
run the newest version.

## The baseline

The engine is that of `40717ff6`, after the crates were split. [The benchmarks](../benchmarks/README.md#against-duckdb-and-hyper) have
the method. At scale 10, our total over theirs was:

| Suite | Parquet, over DuckDB 2.0 | Stored, over DuckDB 2.0 loaded | Stored, over Hyper loaded |
|---|---|---|---|
| TPC-H | 1.00 | 1.90 | 1.49 |
| `freight` | 0.91 | 0.60 | 1.19 |
| `keys` | 1.37 | 1.41 | 1.20 |
| `nulls` | 1.41 | 1.61 | 0.98 |
| `wide` | 2.40 | 3.03 | 6.92 |
| `clicks` | 1.17 | 1.70 | 1.32 |
| `groups` | 1.68 | 2.00 | 1.10 |

- **Tuning shows.** On Parquet we are level on the two suites that we tuned to, and 1.2 to 2.4 times slower on the five others.
- **One peer is not enough.** Against DuckDB's loaded tables alone, freight would read 0.60. Query 21, a cycle, is 5.2 s of its 10.1.
  Without that query the ratio is 1.14. Hyper needs 0.22 s for it.
- **Storing a table gains us little.** DuckDB's TPC-H falls from 6.7 to 3.0 s when it loads the tables, and ours from 6.7 to 5.7.
- **The worst queries need few rows of wide columns.** `clicks` 07 wants every column of 25 rows: 334 ms, against Hyper's 7 and
  DuckDB's 44. `wide` 01 wants the texts of 100 joined rows: 3,753 ms, against 260 and 480. No profile was taken.
- **It is work, not waiting.** We keep 8.6 to 11 of the twelve cores busy, about as many as Hyper.

While `wide` was loaded and run, the virtual cores waited 54 s for the host's, of 1,480 s used. For the other suites it was under 1 s.
Its three repeats still agree within 3% for us.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| One DuckDB or two? | Move the referee to 2.0, or give the peers an environment. | Two. The packages of TPC's extensions end at 1.5.5, and a referee that is not a contestant can also judge DuckDB 2.0. |
| How to time Hyper? | Its Python API, or libpq. | libpq. The API makes Python's values while it fetches, which we are not charged for. Hyper's socket speaks PostgreSQL's protocol. |
| How to time DuckDB? | `execute(…)` or `sql(…)`, to Arrow. | `sql`. Version 2.0 warns that `execute` copies the rows once more. |
| Threads | Trust the affinity mask, or set them. | Set them. Held to 12 of 32 cores, both peers still counted 32. |
| Processor time | `/proc/PID/stat`, or each process's clock. | The clock. The file counts in steps of 10 ms, for each of five processes. |
| A peer that fails | Charge it the time limit, or not. | Not. One timeout would win us a whole suite. |

Checking the peers' answers was needed too. Hyper counts 98,076 rows for `shipment_id NOT IN (SELECT shipment_id FROM claims)` at
scale 0.1, although it counts 64 NULLs in that column. The right answer is 0.

## Cycles a row

A profiler's shares need a list of functions for each step, which every rewrite outdates, and virtual machines seldom have a cycle
counter. So the roofline subtracts the processor times of forced plans. The cost is noise: a build is a difference of four times.

**The first version was wrong.** Its scans ended in `max(octet_length(text))`, which I guessed to be nearly free. It costs 50 cycles
a row, so the scan was too high, and the aggregate, from which the scan is subtracted, came out at -27. For one column, in cycles a row:

| Ending | Integer | Text of 14 characters | One of five words |
|---|---|---|---|
| `count` | 16 | 48 | 13 |
| `max` | 19 | 77 | 30 |
| `max(octet_length(…))` | | 99 | 62 |

Scans and joins now end in `count`. [The benchmarks](../benchmarks/README.md#cycles-a-row) have the corrected version's figures from a quiet machine.

**The shuffle's figure rose, and the cause is not known.** I expected the first version's to stand, because both sides of that
difference ended alike. In cycles a row:

| Run | Integer key | Text key |
|---|---|---|
| First version, scale 10, quiet machine | 183 (167 to 198) | 395 (366 to 414) |
| Corrected, scale 3, busy Xeon | 207 | 402 |
| Corrected, scale 10, quiet machine, engine of `7e7b0577` | 244 (230 to 260) | 471 (443 to 543) |

Between the two quiet runs the queries, the virtual machine and the engine all changed, the last by the query profile among other things.
Running the corrected version on `40717ff6` and `7e7b0577` in turns would show whether the engine became slower. That has not been done.

The busy run at scale 3 gave a probe of only 87 and 322 cycles, against 255 and 693 at scale 10. Larger hash tables may miss the cache
more often, but the machines differ too. Compare only figures of one scale and one machine.

## The baseline's whole tables

These are of `40717ff6`, at scale 10, on twelve virtual AMD EPYC cores of a machine that ran nothing else.

| Suite | Stored, over the faster peer: total, geometric mean | Worst query | Parquet, over DuckDB: total, geometric mean | Worst query |
|---|---|---|---|---|
| Aim; goal | 0.9, for TPC-H 1.0; 0.5 | 1.5; 1.0 | 0.8; 0.5 | 1.5; 1.0 |
| TPC-H | 1.90, 2.12 | 5.1 (14) | 1.00, 1.02 | 1.6 (16) |
| `freight` | 1.19, 1.48 | 2.4 (19) | 0.91, 1.10 | 1.9 (30) |
| `keys` | 1.41, 1.39 | 2.9 (04) | 1.37, 1.33 | 1.9 (03) |
| `nulls` | 1.61, 1.44 | 2.3 (02) | 1.41, 1.27 | 1.9 (02) |
| `wide` | 6.92, 6.91 | 35 (05) | 2.40, 1.86 | 5.3 (01) |
| `clicks` | 1.70, 2.43 | 51 (07) | 1.17, 1.01 | 2.0 (03) |
| `groups` | 2.00, 1.89 | 2.3 (05) | 1.68, 1.60 | 2.1 (05) |

Each cell below has the median of three whole repeats in seconds, then the best and the worst, and then processor seconds.
[`results/`](results) has each query's medians, in `SUITE-10-compare.csv`.

| Suite | Ours, stored | DuckDB, loaded | Hyper, loaded | Ours, Parquet | DuckDB, Parquet |
|---|---|---|---|---|---|
| TPC-H | 5.74 (5.11, 5.90); 49 | 2.96 (2.90, 3.18); 27 | 3.80 (3.58, 4.09); 40 | 6.84 (6.14, 6.96); 62 | 6.81 (6.27, 7.06); 67 |
| `freight` | 6.11 (5.72, 6.14); 52 | 10.11 (9.51, 11.41); 42 | 5.19 (4.76, 5.26); 47 | 6.76 (6.50, 6.81); 60 | 7.44 (7.01, 7.62); 62 |
| `keys` | 6.38 (6.05, 6.78); 64 | 4.71 (4.25, 4.77); 48 | 5.66 (5.06, 5.75); 57 | 7.17 (6.65, 7.28); 71 | 5.07 (4.76, 5.31); 53 |
| `nulls` | 3.74 (3.50, 3.75); 34 | 2.34 (2.23, 2.34); 24 | 3.80 (3.70, 3.80); 37 | 3.94 (3.72, 4.31); 36 | 2.76 (2.68, 2.81); 28 |
| `wide` | 7.51 (7.41, 7.63); 77 | 2.53 (2.39, 2.54); 22 | 1.15 (1.03, 1.15); 11 | 10.39 (10.36, 10.67); 106 | 4.32 (4.31, 4.40); 38 |
| `clicks` | 2.40 (2.35, 2.43); 25 | 1.42 (1.36, 1.45); 15 | 1.79 (1.79, 1.88); 20 | 2.45 (2.45, 2.58); 26 | 2.14 (1.99, 2.16); 23 |
| `groups` | 4.76 (4.76, 4.86); 53 | 2.40 (2.39, 2.44); 26 | 4.40 (4.31, 4.46); 46 | 4.84 (4.80, 4.98); 52 | 2.87 (2.80, 2.87); 31 |

Every answer of ours was right. Hyper's answer to freight 16 is wrong, since its `NOT IN` overlooks a NULL there. One query,
freight 21, is half of DuckDB's time on its loaded tables. Scale 30 has not been measured.
