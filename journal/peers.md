# How to compare with other engines honestly

**Decision.** DuckDB 2.0 and Hyper run in a Python environment of their own, each on tables that it has loaded, in turns with us on
the same twelve cores. Five new suites have shapes that the engine was not tuned to, and half of each is held out.

## The problem

The README said that we take 0.55 of DuckDB's time on the freight joins, and 0.81 on TPC-H. That was against the tests' referee,
DuckDB 1.5.5 or older, reading Parquet, on queries that we had tuned to, at scale 30. People who want speed load their tables, and
run the newest version.

## The baseline

The engine is that of `40717ff6`, after the crates were split. [The benchmarks](../benchmarks/README.md#against-duckdb-and-hyper) have
the method, and the times of each engine. At scale 10, our total over theirs was:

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

Scans and joins now end in `count`. Only the first version ran on the quiet machine. Its shuffle stands, at 183 cycles with an integer
key and 395 with a text, because both sides of that difference ended alike. The corrected version gave 207 and 402 on a busy machine.
