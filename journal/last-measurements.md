# The last build, beside its peers and its ancestors

**Every aim against DuckDB and Hyper is missed.** On unseen joins we are level with DuckDB at best. The main job's capacity is 1.5 times that of `0e7f972`, the first version that did it,
and 1.8 times that of `18898b89`. At 60% of that higher capacity, the steady p99 slowdown is level with the first's and **worse than the second's**.

All figures are of release builds, on virtual machines of 32 AMD EPYC cores that ran nothing else. Each comparison had a machine of its own, so compare only within a table.

## Against DuckDB and Hyper

    python -m benchmarks.compare SUITE [--held-out] --scale 5 --engines stored duckdb hyper --baseline OLD/pivotwell

[The benchmarks](../benchmarks/README.md#against-duckdb-and-hyper) have the totals, their ranges and the method. Each suite ran once, with three repeats in turns. The build is `d4b0003b`, and the baseline `3da158fe`.
`d4b0003b` was installed by `cargo install --locked --git` from a local URL, which took 751 s beside another build. Its `pivotwell demo` passed.

| | `keys` | `nulls` | `groups` | `clicks` | TPC-H | `freight` |
|---|---|---|---|---|---|---|
| Over `3da158fe`: total, geometric mean | 1.02, 1.02 | 1.04, 1.03 | 1.04, 1.04 | 1.01, 0.99 | 1.05, 1.05 | 0.98, 1.01 |
| Seconds to start and load, and those of `3da158fe` | 4, 5 | 2, 2 | 3, 2 | 6, 8 | 6, 6 | 4, 3 |

**So [the narrow form](narrow-form.md) gained nothing on held-out queries.** `groups` lost 4%, which is outside the repeats' ranges, and `nulls` about as much. The cause was not sought.
TPC-H 1 went from 164 ms to 136, freight 12 from 182 to 137 and 23 from 283 to 191. TPC-H 8 went from 128 to 157, and freight 20 from 81 to 102.
The host made the cores wait for 41 s in all during `freight`, and for 54 s during the roofline and `clicks`. Elsewhere it was under 8 s.

### What stands in the way

The held-out queries were not profiled, so the causes are those found on the open halves, unless a time here shows them.

| Aim | Measured | In the way |
|---|---|---|
| Held-out joins: 0.75 in total and by geometric mean | 1.02 to 1.28; 1.08 to 1.29 | We use 0.93 to 1.13 of DuckDB's processor time, and keep 8.5 to 9.3 of twelve cores busy, where it keeps 8.5 to 10.1. The work itself must shrink. A shuffle costs about as much as a build and a probe together, and the peers have none. |
| Other suites and TPC-H: 0.9 by geometric mean | 1.15 to 2.12 | Fixed costs. Our shortest queries take 32 to 50 ms, where Hyper's take 3 to 7. We keep 6 cores busy in TPC-H and 5 in `freight`. In `groups` we use 1.10 of DuckDB's processor time. |
| Any query of over 0.1 s: 1.5 | Up to 3.72 | The worst of `keys`, `clicks`, TPC-H and `freight` take us 102 to 209 ms, and the faster peer 30 to 56. Hyper is 3.5 times as fast as DuckDB at `keys` 03 too. Why was not found. |
| Cycles a row: 4 times [the estimated limit](narrow-form.md#the-roofline), for an integer and a text key | Scan 12, 11; shuffle 4.2, 3.0; build 7.9, 6.1; probe 7.2, 12; aggregate 1.7, 1.1 | Met by the aggregate and the shuffle of texts. The rest has [the causes known before](narrow-form.md#what-stands-in-the-way). Cycles are counted at the nominal 2.45 GHz, so a faster clock flatters them. |
| The same with a join index | Not run | [It is not in the engine](join-index.md). |
| Loading at most a fifth slower | 25 s against 26, in all | Met in total. The times are whole seconds, of one run each. |

### Each query

Medians in milliseconds, in the order of the queries' numbers.

| Suite | Ours | DuckDB | Hyper |
|---|---|---|---|
| `warehouse`, held out, at scale 3 | 186 123 260 422 187 311 83 288 230 247 | 166 66 299 398 382 187 75 228 149 327 | 378 78 189 668 105 256 57 399 215 183 |
| `keys`, held out | 96 346 209 409 200 393 323 118 | 106 203 195 478 180 487 283 128 | 124 314 56 601 292 524 341 68 |
| `nulls`, held out | 243 176 231 280 399 131 | 218 131 112 284 271 127 | 357 203 178 457 436 115 |
| `groups`, held out | 250 173 180 740 250 424 | 225 134 178 569 251 340 | 348 198 405 495 532 678 |
| `clicks`, held out | 62 173 182 318 107 35 237 118 | 50 108 182 157 54 56 284 173 | 49 101 80 246 30 3 205 83 |
| TPC-H | 136 63 121 85 121 50 130 157 246 202 53 91 219 90 80 141 127 199 88 117 198 96 | 81 38 85 70 102 23 94 79 224 198 22 67 196 73 40 111 82 182 60 69 183 93 | 87 19 84 53 75 6 91 50 221 74 35 29 441 21 30 78 67 443 49 38 156 42 |
| `freight` | 65 50 63 92 107 211 54 128 79 59 66 137 91 130 187 133 133 32 126 102 214 34 191 111 107 125 56 174 87 97 | 40 24 92 94 66 407 105 85 255 37 34 112 836 71 134 50 86 10 64 33 3036 10 102 109 79 130 31 230 35 95 | 28 21 118 165 59 192 181 79 416 31 33 132 217 51 165 wrong 155 7 121 46 162 7 161 300 47 141 20 193 51 180 |

### Tries that failed

- `18898b89` against `f2e18eab` took 57 minutes and gave nothing for the newer build. The referee, DuckDB, filled the disk at the held-out `wide`, even at scale 3. `warehouse keys nulls` at scale 10 failed too, probably for the same disk,
  and summaries are printed only after the last suite. It gave two runs of `18898b89` on held-out queries at scale 10, over the faster peer (total, geometric mean, worst):
  `keys` 1.55, 1.52, 3.75 and 1.50, 1.48, 3.84; `nulls` 1.98, 1.87, 5.15 and 2.05, 1.98, 5.52.
- The held-out `warehouse` at scale 5 was stopped in its warm-up, at a limit of 170 s that also covered making the data and 74 s of loading. It was repeated at scale 3, with `dc736e68` and no baseline.
  Between the two it ran once at scale 0.5 on a busy machine, to see that no query hangs. Nothing was tuned to it.
- No time was left for the open half of `wide`.

### The earlier table

It is of `470e3cef` at scale 10, where fixed costs weigh less, and on another machine. So it does not show that we became slower. [Each query's medians](held-out-queries.md) are kept.

| Suite | Ours | DuckDB | Hyper | Over the faster peer: total, geometric mean (aim: 0.9, TPC-H 1.0) | Worst query (aim: 1.5) |
|---|---|---|---|---|---|
| TPC-H | 4.53 (4.41, 4.58); 35 | 4.24 (4.18, 4.31); 38 | 5.51 (5.42, 5.51); 57 | **1.06, 1.20** | **2.66** (02) |
| `freight` | 4.24 (4.22, 4.37); 32 | 12.72 (10.69, 13.11); 49 | 5.62 (5.55, 5.76); 51 | 0.75, **1.00** | **2.49** (16) |
| `keys` | 4.63 (4.59, 4.75); 47 | 5.88 (5.82, 5.88); 63 | 6.47 (6.43, 6.61); 71 | 0.79, 0.87 | **2.47** (04) |
| `nulls` | 3.06 (2.97, 3.06); 30 | 3.25 (3.23, 3.30); 34 | 5.11 (5.05, 5.16); 50 | **0.93**, 0.85 | 1.25 (02) |
| `wide` | 1.83 (1.82, 1.95); 17 | 2.60 (2.55, 2.70); 24 | 1.16 (1.15, 1.19); 12 | **1.58, 1.82** | **2.32** (04) |
| `clicks` | 1.77 (1.77, 1.77); 18 | 1.96 (1.95, 1.97); 22 | 2.35 (2.33, 2.38); 25 | 0.88, **1.35** | **1.53** (02) |
| `groups` | 3.71 (3.70, 3.72); 40 | 3.24 (3.18, 3.34); 36 | 6.09 (5.99, 6.32); 63 | **1.16, 1.10** | **1.60** (04) |
| `keys`, held out | 4.66 (4.62, 4.92); 47 | 4.93 (4.84, 5.00); 53 | 5.90 (5.76, 5.97); 64 | **0.96, 1.00** | **4.17** (03) |
| `nulls`, held out | 2.73 (2.72, 2.78); 26 | 2.55 (2.54, 2.57); 26 | 4.01 (4.01, 4.12); 38 | **1.08, 1.07** | **1.64** (03) |

## The main job

    python -m benchmarks.load --scale 10 --queries 500 --seconds 10 --scenarios steady kill     # against 18898b89: --queries 330 --seconds 8
    scripts/bench freight --scale 5 --parts regret --lies mix_1 --repeats 1

Two commits took turns, three times each, and each used its own harness. Tables are Parquet files, since the older harnesses cannot store them. Every answer was checked, and all were right. Cells give the runs in their order.

| | `0e7f972` | `ba8f230e` |
|---|---|---|
| Capacity, queries a second | 123, 120, 126 | 180, 181, 182 |
| p99 slowdown at 60% of its own capacity | 2.48, 2.36, 2.47 | 2.33, 2.13, 2.46 |
| The worst slowdown there | 3.7, 4.3, 3.8 | 5.0, 6.9, 4.9 |
| p99 with a worker killed | 3.52, 3.90, 4.68 | 2.49, 2.47, 2.46 |
| The 30 freight joins under the lie, seconds | 3.28, 3.56, 3.37 | 2.86, 2.94, 3.09 |
| Their worst regret, with file statistics on or off | 1.51, 1.40, 1.30 | 1.36, 1.22, 1.30 |

| | `18898b89` | `dc736e68` |
|---|---|---|
| Capacity, queries a second | 95, 95, 100 | 160, 167, 174 |
| p99 slowdown at 60% of its own capacity | 2.64, 2.70, 2.76 | **3.89, 3.41, 3.37** |
| The worst slowdown there | 4.1, 4.0, 4.9 | 8.3, 8.1, 8.6 |
| p99 with a worker killed | 3.09, 3.88, 3.93 | 3.47, 2.47, 3.47 |
| The 30 freight joins under the lie, seconds | 3.65, 3.68, 3.45 | 3.04, 2.75, 2.83 |
| Their worst regret, with file statistics on or off | 1.33, 1.35, 1.31 | **1.75** (28), 1.39, 1.28 |

- **The newer build gets 1.5 and 1.8 times the traffic,** and its slowdown is over its own time alone. The builds were not compared at equal traffic.
- A scene has only 660 to 1,500 arrivals in 10 to 14 s, so a p99 rests on 7 to 15 queries. A build's runs share one seed, so their range understates the uncertainty, and the two builds' arrivals differ.
- The second comparison draws fewer queries, to save time. Whether that, or a change between `ba8f230e` and `dc736e68`, took the steady p99 from 2.3 to 3.4 was not found out.
- In the first comparison, most of the slowest 1% were `a_customers_history`, in both builds.
- A regret here is of single timings, so the 1.75 may be noise. It did not come again.
