# What the benchmarks showed before the comparison with DuckDB 2.0 and Hyper

This is the record of runs up to `40717ff6`, each with its command and commit. "DuckDB" here is the tests' referee, 1.5.5 or older,
reading Parquet. That [flattered us](peers.md). [The benchmarks](../benchmarks/README.md) have what holds now.

The figures are from 32 virtual AMD EPYC cores with 125 GiB. Several benchmarks ran side by side,
each held by `taskset` to cores of its own, which its coordinator and its client shared. Such
neighbours still [move a time by up to 30%](timing.md), so compare only times from one table
row. [`results/`](results) has each query's medians in milliseconds. Figures are of commit `27485e2`
unless another is named; the few fixes after it were not timed.

Every answer equalled DuckDB's, but for **TPC-DS 49 at scale 3, where one row differs** with
adaptation on and off. Two items there both have the ratio 65/88: we rank them as a tie, and DuckDB's
doubles split them.

## The peak hour

    scripts/python -m benchmarks.load --seed SEED --lie LIE --seconds 20      # about seven minutes

Queries are drawn from [the mix](../benchmarks/freight/peak_hour.toml), with skewed parameters, for 20 users, over
the freight data at scale 30. **Slowdown** is the time from a query's planned arrival to its last
row, over its best time alone with true statistics, or over 100 ms if that is more. An error counts
as infinite. **Capacity** is the throughput of 24 clients that never pause. Arrivals are random, do
not wait for answers, and meet false statistics. A query is short if it takes under 0.1 s alone, as
nine in ten do, and heavy from 0.5 s. Six workers have two cores each, and with the coordinator and the
clients sixteen. Each row is 1,000 queries.

| Seed, lie, capacity | Traffic | Aim | p99 slowdown | Worst | Short: p50, p99 | Medium | Heavy |
|---|---|---|---|---|---|---|---|
| 4, `mix_2`, 34.0/s | 60% of capacity | 4 | 2.58 | 4.5 | 0.028, 0.19 s | 0.44, 1.0 s | 1.9, 4.5 s |
| | A worker killed | 8 | 3.18 | 9.0 | 0.028, 0.18 s | 0.37, 2.4 s | 1.7, 4.2 s |
| | A worker paused for 30 s | 8 | 3.80 | 6.7 | 0.027, 0.18 s | 0.40, 1.6 s | 1.6, 4.3 s |
| | Twice the capacity | | 74 | 139 | 0.034, 5.4 s | 8.4, 24 s | 17, 26 s |
| 5, `inverted`, 31.6/s | 60% of capacity | 4 | 2.27 | 5.4 | 0.031, 0.16 s | 0.39, 2.0 s | 1.4, 3.9 s |
| | A worker killed | 8 | 3.25 | 5.9 | 0.033, 0.18 s | 0.44, 1.9 s | 2.6, 5.8 s |
| | A worker paused for 30 s | 8 | 3.16 | 9.4 | 0.032, 0.22 s | 0.49, 1.6 s | 1.9, 6.1 s |
| | Twice the capacity | | 71 | 143 | 0.039, 4.2 s | 4.5, 26 s | 18, 24 s |

No query failed. At twice the capacity, throughput was 102% of it with both seeds (aim: 90%). At 60%,
most of the slowest 1% are `a_customers_history`.

Earlier runs, all without an error. Seed 2 had four workers of three cores and 2,000 queries a row,
and both its runs had the arrival rate of the first.

| Commit | Seed, lie | p99 at 60% | With a worker killed | Paused |
|---|---|---|---|---|
| `26c7d3a` | 3, `too_small` | 2.87 | 2.96 | 3.23 |
| `26c7d3a` | 2, `inverted` | 3.55 | 4.02 | not run |
| `9975e28` | 2, `inverted` | 2.47 | 4.04 | not run |

## Speed

    scripts/bench SUITE --scale 30 --parts speed gain --baseline BASELINE/pivotwell
    scripts/bench tpcds --scale 10 --parts speed

Twelve cores, in turns with DuckDB and with the baseline, commit `3bba287`. A time is a sum of medians
of three, and the whole repeats are in brackets. DuckDB reads the same Parquet files, keeps their
footers, and is timed to an Arrow table. A few long queries can carry a total, so the geometric mean
of the queries' ratios is given too.

| Suite | Pivotwell | DuckDB | Ours over DuckDB's (aim: 2): total, mean, worst | Baseline | Gain: total, mean, least |
|---|---|---|---|---|---|
| Freight, 30 | 17.2 s (19.4, 16.9, 15.6) | 31.4 s (34.9, 30.6, 29.4) | 0.55, 0.67, 1.75 (30) | 31.2 s (35.9, 30.8, 28.4) | 1.82, 1.52, 0.92 (16) |
| TPC-H, 30 | 17.3 s (17.8, 18.0, 16.8) | 21.4 s (21.7, 21.9, 20.5) | 0.81, 0.82, 1.30 (10) | 22.2 s (22.3, 22.5, 21.4) | 1.29, 1.30, 0.86 (04) |

Freight 11, 15, 21 and 23 are half of DuckDB's time there; on the other 26 the ratio is 0.91. TPC-DS at
scale 10 was last timed at `5fe7982`, before [the operators were reworked](operators.md), with two
repeats: 38.9 s, or 1.22 times DuckDB's, and at worst 3.8 (39).

**Ten times the data**, from scale 3 to 30, took 8.4 times as long for freight and 7.6 for TPC-H at
`5fe7982` (aim: 11).

### Spark

    scripts/bench SUITE --scale 30 --parts speed gain spark --baseline BASELINE/pivotwell

At `9975e28`, in two halves by `--queries`. Spark ran after the others, on the same cores.

| Suite | Pivotwell | DuckDB | Baseline | Spark | Spark over ours (aim: 5) | Geometric mean | Closest query |
|---|---|---|---|---|---|---|---|
| Freight | 20.7 s | 34.5 s | 34.7 s | 196 s (211, 199, 184) | 9.5 | 9.9 | 2.8 (23) |
| TPC-H | 21.0 s | 25.4 s | 25.3 s | 192 s (206, 191, 187) | 9.2 | 8.4 | 3.4 (07) |

Spark 4.3.0 runs as four executors of three cores and 4 GiB, on the same files. It gets statistics of
every column that a query names, and a warm-up run of every query. It is timed until its driver has
the rows as Arrow. Adaptive execution and Bloom filters are on, as by default. The settings were
chosen beforehand and not searched; [`spark.py`](../benchmarks/spark.py) has all of them.

| Setting | Value | Why |
|---|---|---|
| `sql.cbo.enabled`, `sql.cbo.joinReorder.enabled` | `true` | Otherwise it ignores the statistics. |
| `sql.autoBroadcastJoinThreshold` | 64 MB | The default of 10 MB would shuffle small tables. |
| `sql.adaptive.maxShuffledHashJoinLocalMapThreshold` | 64 MB | Hash joins in place of sorts. |
| `sql.shuffle.partitions` | 48 | Four a core. |
| `locality.wait` | 0 | Every file is equally near. |
| Garbage collector, driver memory | parallel, 8 GB | Throughput, and room for broadcasts. |

With every table said to be 1,000 times too small, in earlier runs
(`--parts spark_regret --lies too_small --patience 3`), Spark ran each query once. Its jobs were
cancelled after three times its warm-up, or 10 s if that is more.

| Suite | Failed or given up | Finished, above 1.5 times its time with true statistics | Worst that finished |
|---|---|---|---|
| Freight | 8 of 30 | 9 | 13.8 (08) |
| TPC-H | 9 of 22 | 7 | 10.3 (22) |

### Latency

    scripts/python -m benchmarks.latency --seed 5

At scale 30, with 100 of each lookup (aim: 20 ms).

| `track_a_parcel` | `explain_an_invoice` | `quote_a_lane` | `22_point_lookup` |
|---|---|---|---|
| 9.2 ms, p99 25.3 | 11.4, 14.7 | 6.9, 8.0 | 8.1, 10.9 |

The first of 4.3 million rows of a join with a small build side come after 19 ms, which is 2.7% of its
time (at worst 3.4%; aim: 10%). With a large build side it was 47%, at `5fe7982`.

### Dates and times

    scripts/python -m benchmarks.times

A worker's processor time for each row. [The journal](time.md#what-it-costs) has the figures.

## Regret

    scripts/bench SUITE --scale 20 --slots 1 --memory 2GiB --parts regret static overhead --patience 4 --closer-look 4

A query's regret is its time under a lie, over the better of its adaptive and its non-adaptive time
with true statistics. A time is the median of the repeats, and counts as at least 100 ms. Each lie
is told with `file_statistics` on and off, which matters only with adaptation on.

| Lie | The catalog says |
|---|---|
| `too_small`, `too_large` | Every table is 1,000 times smaller, or larger, than it is. |
| `inverted` | The largest table has the rows of the smallest, and so on. |
| `mix_1`, `mix_2` | Each table is wrong by its own seeded factor, of up to a million either way. |

### At `ff0ec84`

    scripts/bench SUITE --scale 10 --slots 1 --memory 2GiB --parts regret unsampled overhead gain \
        --baseline START/pivotwell --patience 6 --closer-look 2

Each suite was shared out among virtual machines of eight cores that ran nothing else. The program was built just before its
last rebase, which added one fix to `IN`. `START` is `0e7f972`. Many TPC-DS and music queries take less than the 100 ms that a
time counts as, so their regret says little.

| Suite | Worst regret, file statistics on / off (aim: 1.3) | With `sampling = off` (aim: 1.5) | Adapting, where estimates were right: total, worst (aim: 5%) | Total time, and at `START` |
|---|---|---|---|---|
| TPC-H, 10 | 1.20 / 1.17 | 1.49 / **3.09** | -15%, +4% | **8.4 s**, 8.2 s |
| Freight, 10 | 1.28 / 1.21 | 1.19 / **1.55** | -9%, **+14%** | 7.0 s, 7.2 s |
| TPC-DS, 3 | **2.13 / 2.04** | | -5%, **+32%** | **12.8 s**, 12.6 s |
| Music, 3 | 1.29 / 1.29 | | -20%, **+6%** | **2.6 s**, 2.5 s |

- Six of TPC-DS's 99 are above 1.3: 67 (2.13), 09 (1.47), 72 (1.42), 28 (1.40), 22 and 24 (1.34). Four of them, 67, 09, 22
  and 28, are slower with adaptation even when the statistics are true.
- With neither samples nor footers, TPC-H 17 (3.09) and 20 (2.07) and freight 16 (1.55) miss. A table that is believed huge
  [is counted late](running-joins.md#with-neither-footers-nor-samples).
- Three suites are 1 to 2% slower in total. Every statement [costs up to 1 ms more](sandboxes.md) since it is contained.
  On workers of two cores, with five repeats, TPC-H took 5.66 s against 5.69 (aim for containment: 3%), and 0.70 of DuckDB's time.

### Hostile cases

    scripts/python -m benchmarks.hostile --seeds 2000 2250      # about a minute a seed

Each seed makes tables whose trouble lies where samples do not look, and is run with missing, true and false statistics. Regret
is against the best of all join orders, each written out and run without adaptation. For cliques, only orders that add one
node at a time are tried. These are 247 seeds between 2000 and 2326, at `ff0ec84`, two at a time on eight cores. Every answer was right.

| Cases whose best order takes a second | Count | Median (aim: 1.1) | Worst (aim: 1.5) |
|---|---|---|---|
| Narrow band | 71 | 0.45 | 0.66 |
| Late skew | 68 | 0.79 | 1.25 |
| Halves that want different plans | 36 | 0.19 | 0.34 |
| Rare keys with huge fan-out | 57 | 0.99 | 1.30 |
| Triangle | 72 | 0.33 | 1.37 |
| Clique | 81 | 0.28 | 0.85 |
| All | 385 | 0.47 | 1.37 |

Of the 351 shorter cases, **six are above 1.5**: four triangles with no statistics (up to 1.63), and two of the seventh family,
hidden rows (up to 2.09), none of whose cases took a second here. On a slower machine, at `8e34b1b`, two such triangles did take a second, and
had **1.63 and 1.77**. Such triangles have [since been mended](bugs/a19-misses-of-the-fifth-promise.md). [The journal](order-matters-less.md) compares the designs, and `0e7f972`.

### Earlier, with adaptation on and off

The workers have **one** core each, to make queries longer: 12 of TPC-H's 22 then take over a second,
but only 10 of the 30 freight joins, and few of TPC-DS's.
A query's variants run in turns, three times. Both sides of a regret above 1.3, or of an overhead above
3%, then run four times more, and no run is dropped. A misled plan that cannot adapt runs once. It is
given up after four times the usual time, but no sooner than 5 s, which makes its regret a lower bound.
Each suite was shared out by `--queries` among several clusters, and joined again by `--show`.

![Each query's worst regret, with adaptation on and off](../benchmarks/regret.svg)

| Suite | `adaptive` | Worst, file statistics on / off | Median | Above 1.5 | Worst after three repeats |
|---|---|---|---|---|---|
| TPC-H, 20 | on | 1.28 / 1.28 | 1.02 / 1.04 | 0 of 22 | 1.28 / 1.32 |
| Freight, 20 | on | 1.42 / **1.57** | 1.03 / 1.02 | **1 of 30** | 1.46 / 1.44 |
| Freight, 20, at `9975e28` | on | 1.40 / 1.36 | 1.05 / 1.05 | 0 of 30 | **1.56** / 1.49 |
| Music, 10, at `9975e28` ‡ | on | 1.21 / 1.23 | 1.06 / 1.09 | 0 of 15 | 1.42 / 1.40 |
| TPC-H, 20 | off | >=5.6 | 1.53 | 16 of 22 | |
| Freight, 20 | off | 47 | 1.41 | 24 of 30 | |

‡ Queries 01 to 15, under `too_small` and `mix_1`. While finding the answers to the others at this
scale, DuckDB filled 50 GB of disk. `21_tempting_shortcut` is one on which it runs out of memory.

Freight `10_late_matches` missed the 1.5, with 181 ms against 115. [The journal](regret.md) explains TPC-DS 67.

To draw the plot again:

    scripts/python -m benchmarks.plot benchmarks/regret.svg journal/results/{tpch,freight}-20-regret.csv

### Where the estimates were right

Adaptive over non-adaptive time, from the same runs, for the queries that never changed a strategy,
swapped sides or reordered joins (aim: at most 5%). A total below zero comes from a few queries that
adaptation makes far faster without correcting their plan.

| Suite | Queries | In total | Above 5% |
|---|---|---|---|
| TPC-H, 20 | 15 | -19.3% | 18 (+6%) |
| Freight, 20 | 19 | -5.7% | 17 (+10%), 16 (+9%), 07 and 27 (+7%), 26 (+6%), 15 (+5%) |
| TPC-DS, 3 | 29 | -6.7% | 22 (+27%), 09 (+24%), 28 (+18%), 76 (+14%) |

The aim is met in total, and missed by these queries. Even seven repeats hardly resolve 5%: at
`9975e28` six freight joins were also above it, but only 15, 17 and 26 were the same.

### Against the best forced plan

    scripts/bench freight --scale 10 --slots 1 --memory 3GiB --parts forced --patience 3

At `3516e51`, with a true catalog, the worst freight query took 1.40 times the best of six plans that
settings can force (aim: 1.5), and the median 1.03.

### Regret after the correctness fixes

    scripts/python -m benchmarks.misestimates SUITE --scale SCALE

A ratio is a query's time under `too_small` or `too_large`, whichever is worse, over its time with true statistics and the same
fault. A query runs once each way, and five times if its ratio is then above 1.5. These are all four suites at `04ec5247`.
The queries were shared out among four clusters, each with six workers of one core and held to eight cores, and each query
had a seed of its own. TPC-DS 49 is left out, for its tie. Every other answer equalled DuckDB's.

| Suite | No fault: median, worst | A worker killed | A worker paused | Above 1.5, with a pause |
|---|---|---|---|---|
| TPC-H, 5 | 1.14, 1.39 (17) | 1.02, 1.29 (22) | 1.02, **3.00** (15) | 1 of 22 |
| Freight, 10 | 1.12, 1.41 (27) | 1.02, 1.32 (20) | 1.00, **4.86** (01) | 2 of 30 |
| TPC-DS, 3 | 1.20, 1.49 (59, 65, 76) | 1.02, 1.44 (18) | 1.03, **5.82** (30) | 9 of 98 |
| Music, 3 | 1.10, 1.38 (26) | 1.01, 1.34 (27) | 1.01, **6.57** (30) | 3 of 30 |

With no fault and with a kill, no query misses the promise. But TPC-DS is close: 22 of its queries were above 1.5 in their first turn.
And 30 of them, and half of the music queries, take less than the 100 ms that a time counts as, so their ratios say little.

**With a pause, 15 queries missed it.** Each was measured again with another seed, once, or nine times if that was above 1.5.
Each takes about 0.1 to 0.35 s when the pause does not delay them.

| Queries: first ratio, and second | What the times show |
|---|---|
| TPC-H 15: 3.00, 1.27. Freight 01: 4.86, 0.26; 08: 3.60, 1.19. TPC-DS 12: 4.18, 0.99; 18: 2.88, **3.07**; 30: 5.82, **1.53**; 83: 3.99, 1.06; 91: 4.34, 1.14. Music 20: 4.65, 1.06; 23: 4.53, 1.09; 30: 6.57, 0.93 | A pause costs either nothing or about 0.75 s, with true statistics too, and a median falls on one side or the other. Freight 01 took 208, 1,011, 189, 166 and 1,003 ms with true statistics. |
| TPC-DS 15: 1.66, 1.30; 40: 1.73, **1.76**; 42: 1.57, 0.23; 52: 1.65, 0.98 | Runs that the pause did not delay take 70 to 90 ms longer under `too_large`: for 40, about 175 ms against 100 or less. |

No plans were compared, so none of these is traced to a decision of the planner. With a pause, each suite took less time in total under
either lie than with the truth: TPC-DS 58 and 60 s against 82. That was not traced either, and may come of the true run being the first of
each turn. [The journal](cost-of-the-fixes.md) has what the fixes cost in speed.

## Faults

    scripts/python -m benchmarks.faults --scale 30 --queries 09 --repeats 10 --seed 2

What a fault adds to TPC-H 9, which takes 2.5 s on six workers of one core. Ten times each, at `9975e28`.

| Fault | Added: median, worst | Ratio: median, worst | Aim |
|---|---|---|---|
| A worker is killed | 0.68, 0.85 s | 1.27, 1.35 | 2 s, 5 s |
| A worker is paused | 1.02, 1.53 s | 1.38, 1.58 | 2 s, 5 s |
| A worker is ten times slower | 0.55, 0.78 s | 1.22, 1.37 | 1.5 times |

## Broken links

    scripts/python -m benchmarks.links --workers 64       # or 240. It needs root, nft, ip and tc.

Each worker has a network namespace, a tenth of a core and 100 Mbit/s, give or take a factor of two between
the slowest and the fastest. The query shuffles two tables of a million rows a worker. Each fault begins just
before a first query. The command prints every fault, on external and on stored tables.

**These are single runs of 16 workers, in zones of two, on a machine that was busy with other work.** Two
healthy runs differed by up to a fifth, so trust the counts more than the times. They are of stored tables, with
the code of `e7d2e48`. Healthy, the join took about 3.3 s. It has not been run on 64 or 240.

| Fault | First query, later ones | Aim | Workers taking part | Attempts retried | Bytes sent |
|---|---|---|---|---|---|
| 3% of pairs cut | 0.90, 1.10 | 1.15 | 16 | 0 | 1.01 |
| 15% of pairs cut | 1.00, 0.95 | 1.5 | 15 | 0 | 1.15 |
| One worker reaches no peer | 1.26, 0.94 | 1.5 | 15 | 34 | 1.35 |
| Three reach only each other and the coordinator | 1.46, 1.26 | | 13 | 87 | 1.35 |
| One is eight times slower | 1.03, 1.02 | 1.15 | 15 | 0 | 1.01 |
| The same, in bandwidth alone | **1.24**, 1.06 | 1.15 | 14 | 34 | 1.38 |
| A zone is lost | 1.20, 1.20 | 1.5 | 14 | 0 | 0.99 |

**A holder that is slow only in bandwidth misses the aim in the first query**, whose readers start again. With a
later change that [waits longer to be sure](detours.md#a-slow-holder), three runs gave 1.33 to 1.67. Links
that are slow and not silent get no detour: 3% of pairs at 100 kB/s cost 1.6 and then 1.4, on external tables.

## Memory

    scripts/python -m benchmarks.memory --parts crowd refusal

At `9975e28`, four workers of 384 MiB ran TPC-H and the freight joins at scale 10, three at a time and
with every broadcast forced, and were offered a build side of 5.5 GiB that was said to be tiny. The highest
peak of any was 341 MiB.

    scripts/python -m benchmarks.memory --parts slope --budgets 256 1024 8192 --repeats 1

At `489923a`, with exchange files in the page cache. [The journal](memory-governor.md) has more.

| Budget of each worker | Data over the cluster's memory | Time | Highest peak |
|---|---|---|---|
| 256 MiB | 10.9 | 7.7 s | 224 MiB |
| 1 GiB | 2.7 | 5.9 s | 895 MiB |
| 8 GiB | 0.3 | 5.4 s | 3,195 MiB |

## Other figures

Each is a module of `benchmarks`, as in `scripts/python -m benchmarks.stored`.

| Module | Commit | Result |
|---|---|---|
| `coordinators` | `26c7d3a` | Three finish 2.52 times the short queries of one (aim: 2.4). A takeover adds 0.3 s after a kill, and 3.2 s after a pause. Being able to take over costs under 1%. [More](../benchmarks/README.md#several-coordinators). |
| `crowd`, on all 32 cores | `19df9d6` | The freight joins at scale 10 take 9.7 s on 1,000 worker processes (rounds: 14.7, 9.6, 9.4) and 8.6 s on 16: 1.13 times (aim: 3). |
| `delivery --repeats 5` | `9975e28` | Ten million rows of 16 columns: 1.85 million rows/s through libpq (aim: 1), and 731 MB/s through ADBC (aim: 500). With 4 columns, 618 MB/s, and 553 in the slowest run. |
| `stored` | `19df9d6` | 40 million rows load with two copies in 3.7 s. A join takes 160 ms on stored tables and 188 ms on external ones. A one-row insert takes 11.6 ms. 267 MB are repaired in 0.6 s when idle, and 252 MB in 6.8 s under queries. The files' pages have [changed since](stored-tables.md). |
| `bucket --parts warm cold` | `921fd4a` | With 30 ms on every request, on a machine with some other work, the freight joins at scale 10 take 1.41 times as long (aim: 1.5; **17 of 30** are above it), and **2.17** times with nothing cached (26 of 30). Regret under the delay is at most 1.28. There are [fewer round trips since](far-files.md), and the engine is faster. |
| `encryption`, `many_files` | | What TLS between nodes costs a shuffle, and how long 100,000 files take to plan. |
| `scale` | | [Separate machines](../docs/scale.md). |
