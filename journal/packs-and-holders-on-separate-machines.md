# Packs, and work that stays with its holders, on separate machines

## The questions

Loopback makes sending cheap, and the stand-ins of [the rehearsal](rehearsal-at-full-size.md) move no rows. So these need separate machines:

1. Do the five joins keep 80% of the efficiency of 16 machines on 240, and is their tail under a tenth?
2. Is a shuffle within twice its limit? How much work is repeated, and what does a worker cost that is lost at 75%?
3. Does loading take at most 1.3 times as long as on 16?
4. Does the peak hour on the full tables end with no failure, and with a p99 slowdown of 2?

One smaller question comes first, because a mistake on 240 machines costs an hour of all of them. Do the benchmark's scripts work on fresh machines that have none of our packages,
with mutual TLS, the probe, the generator's totals and a timed loss, and how long does each step take? Four one-core workers and a coordinator answer it.

They do. With a quarter of the usual data for each worker, all steps but `long_queries` took four minutes, and every answer was right. The shuffle of 1.8 s that lost a worker took 3.0.
The tunnel's work showed as waiting for a core: 31% of the slots' time in that shuffle's join, beside 12% of sending.

The first run on 240 left gaps in the loads, the shuffles and the peak hour. A second run asks whether the later changes close them: statistics that loads gather and sorts in two levels,
the fixes of late packs and of the route that `auto` takes, and divided slices and ranks.

**They do not.** Every answer was right, no query failed, and a lost worker cost almost nothing. But of the gaps only `ANALYZE` is gone, and one join got slower.

## The method

Both programs ran on 16 and on 240 one-core workers, with 2.1 GB of Parquet for each, and with the seeds 6016 and 6240. [The manual](../docs/scale.md#separate-machines) has the machines and the commands.
Each run had new machines, and **each figure is one run**. Equal shuffles on the same machines differed by a quarter. The raw results are in [`c7f93dc8`](../benchmarks/results/scale/c7f93dc8) and
[`53f1a36c`](../benchmarks/results/scale/53f1a36c). The runs on 240 used 91 and 78 core-hours.

- The joins' answers equalled the generator's totals. About a tenth of the peak hour's queries were checked only against their own runs alone, and the others against totals or runs that did not adapt.
- The joins ran with true statistics first, on cold caches, which flatters every regret. The peak hour's times alone were taken under the false statistics.
- A limit is 16 cycles at 3.6 GHz for each row. A shuffle's adds the median worker's bytes at the median machine's plain TCP, which was 91 MB/s on 16 and 65 on 240 in both runs.
- A corrected figure allows for a fixed computation. It took the median machine of 240 1.04 times as long as that of 16 in the first run, and 1.02 times in the second. The network's speed is not corrected for.

## The figures

On 240 workers, with false statistics unless the row says otherwise. Bold figures miss their aims. Where a cell has two figures with a semicolon, they are as measured and corrected.

| | Aim | `c7f93dc8` | `53f1a36c` |
|---|--:|--:|--:|
| The five joins on 16, and on 240 (the aim is that for 1,000) | 12 s | 11.9, **15.2** | 11.7, **15.9** |
| Their efficiency | 80% | 78%; 81% | 74%; **75%** |
| The same with true statistics and cold caches | 80% | 87%; 90% | 71%; **72%** |
| Their worst regret | 1.3 | 1.24 | 0.79 |
| From 90% of the workers to the last, in the longest stage of the worst | 10% | **20%** | **16%** |
| Scanned bytes from other workers, in the worst (on 16: 5.0% and 6.3%) | 2% | 1.1% | **9.0%** |
| `03` on keys in no order: seconds on 16, and on 240 | | 9.0, 19.8 | 8.6, 18.4 |
| Those over their limits | 2 | **3.6**, **5.1** | **3.3**, **5.3** |
| `09` on keys in no order: seconds on 16, and on 240 | | 34.8, 66.9 | 36.5, 64.1 |
| Those over their limits | 2 | **3.1**, **4.1** | **3.5**, **3.9** |
| `03` by `direct`, `fetch` and `grid`: seconds | | 15.7, 15.3, 14.2 | 14.8, 20.9, 13.9 |
| Those over their routes' limits | 2 | **4.5**, **4.1**, **2.5** | **4.3**, **5.9**, **2.4** |
| A worker's processor time over that on 16, in the shuffled `03` | 1.25 | 1.33; **1.28** | 1.44; **1.41** |
| The same in the shuffled `09` | 1.25 | 1.52; **1.47** | 1.44; **1.41** |
| Work repeated with no fault: the worst join, and the worse of the two shuffles | 1% | **5.4%**, **2.0%** | **3.1%**, **1.8%** |
| A shuffle that loses a worker at 75%, over the calm one before it | 1.15 | 0.95 | 1.01 |
| Loading 0.51 TB with `ANALYZE`: seconds on 16, and on 240 | | 287, 381 | 253, 338 |
| The second over the first | 1.3 | 1.33; 1.28 | 1.34; **1.31** |
| The peak hour at three queries a second: failures of 180 | 0 | 0 | 0 |
| Its p99 slowdown (on 16, with the first program: **2.2**) | 2 | **4.7** | **6.2** |
| Its busiest sender over the mean | 5 | 3.7 | 2.3 |
| Lookups a second (on 16, with the first program: **1,130**) | 2,000 | **567** | **1,244** |
| Wrong answers, errors, and workers over their budget | 0 | 0 | 0 |

In the first run the lost worker made no slice run again, and the calm shuffle had a holder that was called slow, so its 0.95 says little. In the second, 82 attempts lost an input.

## Where the time goes

This is `53f1a36c` on 240 workers, with false statistics. The times of a stage are seconds from the query's start. Its shares are of its workers' time until 90% had finished.
Stages that run at once each show all of the sending. Small stages are left out. The report prints the same table for the other three runs.

| Query | Seconds | Limit | Stage | Workers | Launched | Half, 90%, last | Computing | Sending | Disk | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01_correlated_filters | 1.2 | 0.26 | scan shipments, join j1, aggregate | 240 | 0.02 | 0.94, 1.04, 1.15 | 62% | 1% | 6% | no work 22%, core 8%, turn 1%, files 1% | Slower machine: it took 937.4ms, 709.8ms of it computing, for rows that take 604.7ms |
| 03_correlation_across_a_join | 3.0 | 0.26 | scan invoices, join j1 j2, aggregate | 240 | 0.05 | 2.11, 2.60, 2.94 | 47% | 4% | 3% | no work 23%, core 17%, files 4%, turn 1% | More work: it had 1.5 times the average rows |
| 09_late_skew | 5.3 | 0.64 | scan scans, join j1, aggregate | 240 | 0.01 | 4.35, 4.79, 5.17 | 73% | 0% | 2% | core 13%, no work 10%, turn 1% | Slower machine: it took 5.0s, 4.3s of it computing, for rows that take 4.4s |
| 19_chain | 3.2 | 0.78 | scan scans, join j2 j3 j4 | 240 | 0.15 | 2.35, 2.63, 2.87 | 66% | 1% | 3% | no work 15%, core 11%, broadcast 2%, turn 1% | Slower machine: it took 2.5s, 1.9s of it computing, for rows that take 1.5s |
|  |  |  | join j5, aggregate | 16 | 2.87 | 3.10, 3.15, 3.15 | 3% | 6% | 0% | no work 62%, exchange 18%, core 7%, turn 3% | Slower machine: it took 71.8ms, 7.0ms of it computing |
| 20_star | 3.2 | 0.17 | scan shipments, join j2 j3 | 240 | 0.21 | 1.46, 1.66, 1.93 | 55% | 2% | 5% | core 18%, no work 17%, turn 1% | Slower machine: it took 1.4s, 907.8ms of it computing, for rows that take 1.2s |
|  |  |  | join j4 j5, aggregate | 150 | 1.93 | 2.65, 2.91, 3.07 | 13% | 6% | 0% | no work 58%, core 10%, exchange 8%, turn 3%, broadcast 1% | Slower machine: it took 491.1ms, 250.2ms of it computing, for rows that take 225.7ms |
|  |  |  | relay | 220 | 1.93 | 2.15, 2.21, 2.33 | 9% | 12% | 0% | no work 52%, other stages 10%, core 10%, exchange 6%, turn 2% | Waiting: it spent 161.6ms waiting for shuffled rows, and the average 16.6ms |
|  |  |  | relay | 174 | 1.93 | 2.07, 2.16, 2.26 | 3% | 12% | 0% | other stages 43%, no work 40%, exchange 1%, turn 1% | Waiting: it spent 60.6ms waiting for shuffled rows, and the average 3.7ms |
| unordered 03_correlation_across_a_join | 18.4 | 3.47 | scan shipments, join j3 | 240 | 0.05 | 1.65, 1.82, 2.02 | 44% | 2% | 1% | other stages 35%, no work 10%, core 7%, turn 1% | Slower machine: it took 980.7ms, 797.6ms of it computing, for rows that take 647.4ms |
|  |  |  | scan shipments, join j1 | 240 | 0.07 | 1.67, 1.86, 2.07 | 23% | 1% | 2% | no work 51%, other stages 14%, core 8% | Slower machine: it took 791.0ms, 507.1ms of it computing, for rows that take 592.9ms |
|  |  |  | scan invoices | 240 | 2.02 | 3.07, 3.32, 3.54 | 61% | 2% | 1% | no work 22%, core 13%, turn 1%, files 1% | Slower machine: it took 1.3s, 1.0s of it computing, for rows that take 903.2ms |
|  |  |  | join j4, aggregate | 239 | 3.54 | 14.85, 16.03, 18.36 | 17% | 18% | 0% | core 38%, no work 17%, exchange 5%, other stages 3%, turn 2% | Slower machine: it took 17.6s, 3.5s of it computing |
|  |  |  | exchange | 239 | 3.54 | 3.64, 10.63, 11.23 | 1% | 15% | 0% | other stages 80%, exchange 4%, turn 1% | Waiting: it was given its last slice only 1.1s before the end |
|  |  |  | join j4, aggregate | 3 | 11.23 | 14.48, 14.48, 14.48 | 1% | 1% | 0% | no work 95%, exchange 3% |  |
| unordered 09_late_skew | 64.1 | 16.41 | scan scans | 240 | 1.69 | 7.96, 8.45, 10.01 | 71% | 1% | 3% | core 18%, no work 6%, turn 1% | Slower machine: it took 7.8s, 6.0s of it computing, for rows that take 6.6s |
|  |  |  | exchange | 240 | 10.01 | 13.07, 48.56, 50.66 | 0% | 8% | 0% | no work 50%, other stages 41%, exchange 1% | Waiting: it was given its last slice only 3.1s before the end |
|  |  |  | join j1, aggregate | 240 | 10.02 | 55.37, 58.76, 63.99 | 19% | 22% | 12% | core 39%, other stages 5%, exchange 3%, turn 1% | Slower machine: it took 62.5s, 13.0s of it computing, for rows that take 30.3s |
|  |  |  | join j1, aggregate | 163 | 10.19 | 54.85, 55.52, 57.09 | 1% | 3% | 0% | no work 85%, other stages 9%, exchange 2% |  |
|  |  |  | join j1, aggregate | 4 | 50.66 | 54.97, 55.88, 55.88 | 2% | 5% | 0% | no work 87%, other stages 3%, exchange 1%, core 1%, turn 1% | Slower machine: it took 690.9ms, 254.9ms of it computing, for rows that take 369.3ms |
| unordered route, grid | 13.9 | 5.69 | scan shipments, join j3 | 240 | 0.05 | 1.51, 2.48, 2.76 | 29% | 1% | 0% | other stages 39%, no work 28%, core 2%, turn 1% | Waiting: it was given its last slice only 144.8ms before the end |
|  |  |  | join j4, aggregate | 237 | 2.91 | 12.66, 13.41, 13.81 | 11% | 7% | 0% | no work 56%, core 20%, exchange 3%, other stages 2%, turn 1% | Slower machine: it took 3.0s, 840.5ms of it computing, for rows that take 2.0s |
|  |  |  | relay | 238 | 2.91 | 8.10, 8.95, 10.48 | 8% | 12% | 0% | no work 30%, other stages 28%, core 21%, turn 1% | Slower machine: it took 3.9s, 562.9ms of it computing, for rows that take 1.5s |
|  |  |  | relay | 236 | 2.91 | 6.08, 7.85, 9.62 | 9% | 17% | 0% | other stages 52%, core 15%, no work 6%, turn 1% | Slower machine: it took 2.6s, 761.1ms of it computing, for rows that take 1.1s |
|  |  |  | exchange | 238 | 2.91 | 3.72, 8.27, 9.24 | 1% | 16% | 0% | other stages 80%, exchange 2% | Waiting: it was given its last slice only 2.2s before the end |
|  |  |  | join j4, aggregate | 3 | 9.24 | 12.44, 12.57, 12.57 | 1% | 1% | 0% | no work 95%, exchange 3%, core 1% |  |
| scans, load | 141.3 | 15.81 | scan freight(), result | 240 | 0.00 | 116.00, 118.30, 120.73 | 59% | 0% | 0% | core 32%, output 5%, no work 3%, turn 1% |  |
|  |  |  | sort, result | 240 | 122.47 | 133.34, 136.53, 140.64 | 12% | 6% | 0% | no work 56%, core 12%, output 9%, exchange 4%, turn 1% | More work: its last attempt had 7.2 times the average rows |
| shipments, load | 121.3 | 13.93 | scan freight(), result | 240 | 0.00 | 100.77, 102.28, 104.25 | 62% | 0% | 0% | core 30%, output 5%, no work 2%, turn 1% |  |
|  |  |  | sort, result | 240 | 105.68 | 114.63, 117.86, 120.64 | 9% | 6% | 0% | no work 56%, core 13%, output 9%, exchange 6%, turn 1% | More work: its last attempt had 6.8 times the average rows |

The peak hour had 180 queries in a minute. The times are seconds. Slowdown is over the time alone, or over 0.1 s if that is less.

| Template | Queries | Alone | Typical | Slowest 1% | Its slowdown | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| a_carriers_claims | 11 | 1.050 | 1.649 | 2.700 | 2.6 | 0 |
| a_customers_history | 14 | 2.725 | 4.562 | 10.002 | 2.8 | 0 |
| a_customers_month | 25 | 0.156 | 0.349 | 1.129 | 6.2 | 0 |
| a_depots_day | 13 | 0.103 | 0.175 | 0.725 | 7.0 | 0 |
| explain_an_invoice | 23 | 0.043 | 0.049 | 0.287 | 2.9 | 0 |
| key_accounts | 1 | 3.084 | 2.774 | 2.774 | 0.9 | 0 |
| quote_a_lane | 31 | 0.024 | 0.023 | 0.247 | 2.5 | 0 |
| revenue_by_currency | 1 | 1.461 | 1.852 | 1.852 | 1.3 | 0 |
| track_a_parcel | 61 | 0.034 | 0.026 | 0.232 | 2.3 | 0 |

The slots computed for 41% of that minute, sent for 2%, were on disk for 1%, waited for their core for 11%, and were idle for 44%. Of the 20 s that stages spent between 90% and their last worker,
that worker had waited in 12, was a slower machine in 7, and had more work in 1.

## What stands in the way

**The five joins, and their tails.** They would need 8.0 s if nothing but the median worker's computing counted, which is nearly four times their limit. That worker also has no work for 4.9 s in all.
In the longest stage of each, half of the workers are done at 72 to 84% of its time, and the last is mostly a slower machine: the slowest took 1.8 times as long as the median for the fixed computation.
We infer that two copies of a file are too few to even that out. `20_star` also spends 1.1 s of its 3.2 in a small shuffle, where most slots have no work.

**`03` in place got slower between the programs.** With true statistics and the same plan it went from 2.8 s to 4.3, from 2,523 attempts to 2,163, and from 1% of its bytes read from other workers to 9%.
`a_carriers_claims` went from 0.45 s alone to 1.05. From reading only, we suspect `bad708a0`: the cutter now unites runs of rows even for a lone query, so one slice can have distant keys, whose partners lie on different workers.
It does not show on 16 machines, where the join took the other table first. Nothing was changed to test this.

**The shuffles are bound by the core, and not by waiting.** They take over three times their limit on 16 machines too. In `09` on 240, the median worker computes for 16 s, sends for 12, is on disk for 6, and waits for its core for 23.
It waits for shuffled rows for only 2, and has no work for 4. The limit allows 15.8 s for its 1.03 GB and 0.6 s for its rows, so the computing alone uses up nearly all of the aim's margin.
We infer that the wait for the core is the tunnel, which nothing here measures. On 16 machines it was 13 s for 0.87 GB, and the disk took 0.1 s. What goes to disk on 240 was not traced: the query reports no spill.
The scans end before anything is sent, at 3.5 s in `03` and 10 s in `09`.

**`auto` does not take the fastest route.** For `03` it now goes directly, which took 18.4 s on cold connections and 14.8 and 16.4 s later. The grid took 13.9 s, and 14.2 before, though it sends 1.7 times the bytes. It calls 38 peers and not 239.
On 16 machines the direct route won, by 8.8 s against 10.3. These gaps are little larger than those between equal runs.

**Late packs are not cured.** By `fetch`, 90% of the workers had made their packs after 0.2 s, and the last after 4.4 s, where it had been 5.1. That route got slower, from 15.3 s to 20.9, and its median worker waited for shuffled rows
for 7.0 s and not 1.8. One run cannot tell a slow machine from the change. By the grid the last pack came after 1.7 s and not 2.6, and the last relay's tail fell from 3.7 s to 1.5.

**The stage called `exchange` waits, but did not end last.** By its shape it is the filter that splits hot keys. It runs on all workers from the seal, and computes for 1% of its time or less. It gets its slots late, and by the scheduler's code
that is because older stages go first. By the direct route and by the grid, the small join that it feeds ended at least 1.2 s before the large one, and in `09` 8 s before. We first took it for the largest loss, since it shows 8 to 18% of sending, but that share includes the large join's. What its own reads cost is not known.

**Repeated work** is all races of last slices that were lost: 8 processor seconds in `20_star`, and 74 in the shuffled `09`. With `c7f93dc8`, healthy holders were also called slow in a load and in one calm shuffle, where 23 outputs were made again.
No join of `53f1a36c` had that.

**The peak hour.** The worst slowdowns are those of queries of 0.1 to 0.2 s. Eleven of the worst twelve arrived in 18 s during which several runs of `a_customers_history` overlapped, each of 2.7 s alone on all workers.
Queries waited for a turn on a core for 2,685 slot seconds, and for files, broadcasts and shuffled rows for 549 together. The coordinator used 1.1 cores. We infer that a wide short query waits for its turn on the busiest of its workers.
The figure is the second worst of 180, so 4.7 and 6.2 may not differ. The seed of 16 machines drew a lighter minute, which left them idle for 62%.

**Lookups** ran at 1,244 a second with 3.9 of the coordinator's eight cores busy, which is 3 ms for each. The earlier 567 came just after a worker's loss, so the pair is not fair. Neither was profiled.

**Loading.** All of the gain is `ANALYZE`, from 49 s to 1. The sorts in two levels spend less on sending, but take nearly as long: 18 s for `scans` and not 20, and 15 for `shipments` and not 17. Their slots have no work for 56% of the time,
and the last attempt has seven times the average rows. The write itself is six sevenths of the time, and waits for its core for 30% of that.

## Not run

With these programs, nothing ran on more than 240 machines or on machines of many cores. Nor did the other 25 freight joins, the shuffles with true statistics, the peak hour at 60% of capacity or under faults, 200 long queries,
the misjudged sides, or pauses and partitions. A shuffle's calls were not counted.
