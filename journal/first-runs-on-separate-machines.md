# The first runs on separate machines

These were made before detours, recovery by cost and joins in place. [The manual](../docs/scale.md) has the latest run.

## Separate machines

Each worker was a virtual machine with one core, 4 GiB and a budget of 2.9 GiB, with mutual TLS. Tables
were stored with two copies, from a fresh seed for each size: 180 million rows and 2.1 GB of Parquet for
each worker. Processors differed by up to a factor of two, the network was a tunnel that used the same
core, and speeds varied between runs. **Each figure is one run.** The raw results are in
[`benchmarks/results/scale`](../benchmarks/results/scale).

```sh
cargo run --release --example totals 8640 9240 > totals.csv    # the answers, without the engine
benchmarks/scale/run.sh pivotwell CERTIFICATES DIR OUT worker COORDINATOR HOST   # on each worker
benchmarks/scale/run.sh pivotwell CERTIFICATES DIR OUT coordinator --workers 240 --seed 9240 \
    --totals $PWD/totals.csv machines network load joins misled_joins
python -m benchmarks.scale.report benchmarks/results/scale/974a953/{16,64,240}.jsonl
```

Seconds with true statistics, and how many times that with false ones, which turn the tables' sizes
upside down: `scans` is said to have 200 rows. `file_statistics` is off. Every answer equalled the
generator's totals. The program was that of `974a953` with the change in `4858698`.

| | 16 workers | 64 | 240 |
|---|---|---|---|
| `01_correlated_filters` | 5.0 s, 0.80x | 5.5 s, 0.90x | 10.1 s, 0.75x |
| `03_correlation_across_a_join` | 6.0 s, 0.90x | 7.6 s, 0.87x | 9.7 s, 1.23x |
| `09_late_skew` | 24.1 s, 0.94x | 26.5 s, 0.99x | 54.1 s, 0.94x |
| `19_chain` | 3.9 s, 0.79x | 6.6 s, 1.03x | 7.8 s, 0.93x |
| `20_star` | 2.4 s, 0.86x | 2.9 s, 0.99x | 4.7 s, cut off by the step's time limit |
| Efficiency of the five | 100% | 84% | **48%** |
| The same in the rehearsal, on `1d57268` | 100% | 82% | **36%** |
| A worker's peak memory | 1.9 GiB | 2.5 GiB | 2.6 GiB |

The true statistics ran first, which is probably why the false ones look faster. Going by those, the
efficiency was 79% and 45%. At 240, two of the nine runs met a fault that nobody had caused, and made
about 250 attempts again. In the rehearsal 237 of the 240 came up, and the worst ratio was 1.04x.
An older program kept 66% and 26%, but with less data and on slower machines (`unpacked/`).

### What the network and the machines allowed

| The median machine, and the worst | 16 | 64 | 240 | 699 |
|---|---:|---:|---:|---:|
| A fixed computation | 0.35 s, 0.54 | 0.34, 0.59 | 0.36, 0.58 | 0.36, 0.83 |
| Plain TCP from all the others at once | 140 MB/s, 102 | 128, 76 | 104, 49 | 61, 25 |
| Peers that it could not reach in 10 s | 0 | 0 | 0 | **95, 508** |
| Our shuffle of 240 MB of numbers for each worker | 2.1 s | 2.8 s | 3.5 s | over 120 s |
| The same, while making its connections | 3.3 s | 5.1 s | 7.6 s | |

The worst rate is the first percentile. So at 240 the network allowed 74% of its rate at 16 to the median
machine, and 48% to the slowest, for which every slice of a shuffle waits. The processors were as fast.

Scans scale: those of `09_late_skew` took 5.7 s on 16 workers and 6.5 s on 240. **The loss is in the
joins after a shuffle**, which took 18 s and 48 s. In the rehearsal the cores were first full, with 40%
in the kernel, and then mostly idle while a few served the rest. We mended
[one cause](many-workers.md#a-hot-bucket-grows-with-the-cluster), and have not found the others.

### The three failures, on 240 workers

The first two are from the rehearsal. Those marked * are older, on `a159ba1`, and were not run again.

| | Result |
|---|---|
| Wrong-way broadcast: 2.6 billion rows, about 70 GB, said to be 10 MB | Became a shuffle after 208 MB. 11.2 s against 11.8 s: **0.95x**. |
| The reverse: a billion rows expected, fifty found | Five pairs of 0.5 to 0.7 s: 0.88x, 0.94x, 1.13x, 1.18x and **1.37x**. |
| Thrash *: a side one byte above, at and below the limit, with 24 workers slowed to about a quarter | Six runs, with at most one change of strategy in each. |
| Version split *: 500,000 rows streamed under `pivot_chaos`, with three crashes, two pauses of 30 s and a partition of 25 s | Seven runs, all exact, all with pivots after rows had streamed. Four retried attempts. |

On 64 workers the rehearsal streamed 19 such runs, all exact. Two of them met a crash or a pause.

### The peak hour

Two hundred clients never paused, so the cluster was far beyond its capacity, and the slowdowns are
mostly queueing. The tables were smaller, at a quarter of a unit of scale for each worker, and the
export was left out. A query's time alone is from one run. These are from the rehearsal, and were
**shorter than five minutes**. There was no error and no wrong answer.

| Workers | Seconds | Queries a second | Slowdown p50 | p99 | p99 of those under 0.1 s alone | Coordinator's cores |
|---|---:|---:|---:|---:|---:|---:|
| 64, as two workers came back from faults | 30 | 102 | 0.9 | 120 | 56 | 0.7 |
| 64, with a crash, a pause and a partition | 40 | 95 | 1.0 | 150 | 64 | 0.8 |
| 237 | 60 | 91 | 1.6 | 146 | 27 | 1.6 |

So a larger cluster answered no more queries, though of tables four times the size.

## A thousand machines

This was tried once, on a fixed allowance of machine time. Starting the machines took nearly all of
it, and under seven minutes were left when the last had come. The tables were loaded meanwhile, on the
first 700. The raw results are `1000.jsonl` and `1000-faults.jsonl`.

| | Result |
|---|---|
| The network | Broken. Of 699 machines the worst 55 were left out, and the median one of the rest still failed to reach 95 of the others with plain TCP. Our probe, which opens every link at once, may have brought that on. |
| Loading 2.11 TB: 180 billion rows in 89,540 files, on 644 to 646 workers | 263 s, and 83 s for `ANALYZE`. No statement failed. |
| Workers that joined | 946. The last 299 began with no files. |
| `20_star` and `19_chain` on 647 workers | **Both passed their limit of 40 s.** |
| `20_star` on 946 workers | **Passed its limit of 100 s.** |
| The other three joins, and all five with false statistics | **Not run.** |
| 500,000 rows under `pivot_chaos`, while the last workers joined | One run: exact, in 36 s, with 15 pivots, 3 faults and 125 attempts made again. |
| Version split with crashes, pauses and partitions of our own | **Not run.** |
| The peak hour, with and without failures | **Not run.** |
| Regret, p99 slowdown and efficiency | **No figure.** |
| Peak memory | 1.6 GiB in a worker, and 0.9 GiB in the coordinator. |
| The coordinator's load | 0.2 cores during the joins on 647 workers, and 1.2 on 946, partly beside another query. |

**The defect that it showed.** A reader waits about 10 s for a holder that it cannot reach. When the first
one says so, all readers of that exchange are stopped while the holder's outputs are made again, and what
the others were about to report is lost. So a query learns of about one such machine every 10 s, and with
dozens of them a shuffle takes minutes. [Detours](detours.md) have since replaced that rule, and
have not been tried on a thousand machines.
[The journal](many-workers.md#broken-links-are-found-one-at-a-time) has the evidence.

## On paper: 80 TB on 240 nodes

That is 160 times the data of our run on 240. Suppose nodes of 32 cores and 256 GiB, so five times as
much data for each core.

| | |
|---|---|
| Disk | 670 GB a node for two copies. |
| A join like `09_late_skew` | Shuffles 440 GB a node, which should pack to about 110. Half of that fits in memory. |
| Time for that join | From 2 minutes, at the efficiency of 16 workers, to 4.5 at that of 240. |
| Network | 3 to 7 Gbit/s a node, each way, for those times. |

What would break first, in this order:

1. **The coordinator.** That join took it 13 s for 6,600 attempts, heartbeats included. At 80 TB it has
   770,000 slices of scans, so up to 25 minutes. The tables would have 3.6 million files, and by the
   0.5 GiB that 89,540 took, 20 GiB of its memory. Slices and files must grow with the data.
2. **Several half-connected machines at once**, as above.
