# All steps of the scale benchmark, on 240 machines

## The questions

The run on 1,000 machines waits for a clean [rehearsal](rehearsal-at-full-size.md), and that of `45270375` was not. No query hung the coordinator, but three steps passed 20 ms, `18_empty_side` wrote 400 times as much for each slot
as on 16 workers, two joins could not be judged, and 200 queries filled 82% of the scheduling thread. Nor had 240 machines answered all that they can:

1. Is the regression of `03` gone, and do the five joins keep 80% of the efficiency of 16 machines? Do shuffles come nearer their limit?
2. Is any of the 30 joins stopped, or slowed by over 1.3 by false statistics?
3. What is the p99 slowdown at 60% of capacity, calm and with faults? Do 200 long queries keep the workers busy?
4. Does the same hold on machines of eight cores, as the user's nodes have many?

The steps for the 30 joins, the long queries and the faults in the peak hour had never run on separate machines. So 16 machines first showed whether they work, and how long each takes.

They work. With `394d83fa` the 30 joins took 172 s on 16 machines, and all but `21_cycle` ended within their 30 s. Its triangles grow faster than the scale, since the depots do not grow.
False statistics slowed `13` 2.4 times, `17` 1.6 times and `29` 1.4 times. The peak hour's p99 slowdown at 60% of capacity was 2.3, and 3.4 with a crash, a pause and a partition.
Of 200 long queries, 122 ended in the 120 s that they were given, with the slots 94% busy. Six of 302 queries passed 30 s while 16 clients measured the capacity, so that step needs a longer limit.

## The answers

**The five joins meet their aims, and no answer was wrong. The shuffles and the p99 slowdown still miss theirs, and two of the 30 joins passed 30 s.**

The method is that of [the run before](packs-and-holders-on-separate-machines.md#the-method). The program was `45270375`, with the seeds 7116, 7240 and 7060, and [its raw results are kept](../benchmarks/results/scale/45270375).
**Each figure is one run, or the two that are given.** Many changes came together, so this does not say what each gains. The run on 240 used 135 core-hours, and that on 60 machines of eight cores 77.

- The five joins and their shuffles were checked against the generator's totals, and on 60 machines against runs that did not adapt. The other joins have no such reference: the answer under false statistics was only compared with that under true ones.
- The fixed computation took the median machine of 240 1.25 times as long as that of 16. Correcting by that gives an efficiency of 115%, so it corrects too much. Trust the measured figures.
- Runs with true statistics came first. The first after the load is cold, and takes half as long again.
- The machines of eight cores had 84 units of scale each, which is under a third as much data for each core. A first try with 144 filled their disks, and got 53100. Their results lack the number of cores, so their limits here are worked out by hand.

| With false statistics | Aim | 16 | 240 | 240 with `53f1a36c` | 60 of eight cores |
|---|--:|--:|--:|--:|--:|
| The five joins, in two runs | 12 s | 9.7, 9.0 | 10.7, 9.7 | 15.9 | 2.8, 2.7 |
| Their efficiency, as measured | 80% | | 92% | 74% | |
| From 90% of the workers to the last: the usual one of those ten, and the worst | 10% | | 9%, **39%** | **16%** | |
| Scanned bytes from other workers, in the worst | 2% | | 1.1% | **9.0%** | |
| Work repeated with no fault: the worst of the five, in any run | 1% | | **2.1%** | **3.1%** | |
| `03` and `09` on keys in no order, seconds | | 6.7, 27.1 | 11.8, 42.6 | 18.4, 64.1 | 3.4, 10.6 |
| Those over their limits | 2 | | **2.6**, **4.6** | **5.3**, **3.9** | **2.6**, **2.3** |
| `03` by `direct`, `fetch` and `grid` | | | 12.3, 15.1, 11.3 | 14.8, 20.9, 13.9 | |
| Loading, seconds. It now includes `documents`: 9 s on 16, and 32 on 240. | 1.3 times 16's | 231 | 295 | 338 | 89 |
| p99 slowdown at three queries a second, of 180 | 2 | | **2.6** | **6.2** | |
| Capacity, in queries a second | | | 5.9 | | 35 |
| p99 slowdown at 60% of that, of 716 and of 1,264 queries | 2 | | **2.7** | | **4.4** |
| The same with a crash, a pause of 30 s and a partition of 20 s, of 432 | 3 | | **3.9** | | |
| The busiest sender over the mean, at 60% | 5 | | **14** | | 1.5 |
| 200 long queries at once: failures, and busy slots | 0, 85% | | 0, 96% | | |
| Exact streams with pivots, during another crash, pause and partition. Four met a fault. | All | | 16 of 16 | | |
| Lookups a second | 2,000 | | **1,962** | **1,244** | 2,356 |
| Wrong answers; workers over their budget | 0 | 0 | 0 | 0 | 0 |

The 30 joins took 228 s on 240 machines with true statistics. `21_cycle` was left out, since it passes 30 s on 16. `28` passed 30 s with true statistics, and `13` with false ones.
Of the other 27, `20_star` and `22_point_lookup` had a regret of 1.40, and the rest at most 1.16. `20_star` took from 2.0 to 2.9 s in equal runs, and `22` takes under 0.1 s.

## Where the time goes

This is the second run of the five joins on 240 workers, and the two shuffles. The columns are those of the run before.

| Query | Seconds | Limit | Stage | Workers | Launched | Half, 90%, last | Computing | Sending | Disk | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01_correlated_filters | 0.8 | 0.26 | scan shipments, join j1, aggregate | 240 | 0.02 | 0.68, 0.71, 0.76 | 66% | 1% | 3% | no work 18%, core 11%, turn 1%, files 1% | More work: it had 1.4 times the average rows |
|  |  |  | aggregate, sort | 2 | 0.76 | 0.81, 0.81, 0.81 | 4% | 2% | 0% | no work 81%, core 14% | Slower machine: it took 9.3ms, 3.0ms of it computing, for rows that take 7.6ms |
| 03_correlation_across_a_join | 1.3 | 0.26 | scan invoices, join j1 j2, aggregate | 240 | 0.03 | 0.97, 1.07, 1.21 | 69% | 1% | 1% | no work 15%, core 11%, files 1%, turn 1% | Slower machine: it took 1.1s, 851.3ms of it computing, for rows that take 845.5ms |
|  |  |  | aggregate, sort, result | 1 | 1.21 | 1.30, 1.30, 1.30 | 2% | 0% | 0% | no work 91%, core 5%, exchange 1% |  |
|  |  |  | relay | 16 | 1.21 | 1.24, 1.29, 1.29 | 2% | 1% | 0% | no work 69%, exchange 21%, core 7%, turn 1% | Waiting: it spent 50.8ms waiting for shuffled rows, and the average 16.3ms |
| 09_late_skew | 3.2 | 0.64 | scan scans, join j1, aggregate | 240 | 0.01 | 2.88, 3.01, 3.15 | 79% | 0% | 2% | core 10%, no work 7%, turn 1% | Slower machine: it took 3.1s, 2.7s of it computing, for rows that take 2.8s |
| 19_chain | 2.1 | 0.78 | scan scans, join j2 j3 j4 | 240 | 0.10 | 1.76, 1.83, 1.91 | 71% | 1% | 3% | no work 12%, core 11%, turn 1%, broadcast 1% | Slower machine: it took 1.7s, 1.3s of it computing, for rows that take 1.1s |
|  |  |  | join j5, aggregate | 26 | 1.91 | 2.03, 2.04, 2.04 | 5% | 5% | 0% | no work 69%, exchange 14%, core 6%, turn 2% | Waiting: its last attempt spent 27.4ms waiting for shuffled rows, and the average 16.7ms |
| 20_star | 2.3 | 0.17 | scan customers | 240 | 0.20 | 0.28, 0.32, 0.37 | 25% | 3% | 0% | no work 55%, core 8%, files 8%, turn 1% | More work: its last attempt had 6.4 times the average rows |
|  |  |  | scan shipments, join j2 j3 | 240 | 0.39 | 1.05, 1.10, 1.27 | 70% | 1% | 4% | no work 12%, core 11%, turn 1%, broadcast 1% | Slower machine: it took 594.4ms, 454.2ms of it computing, for rows that take 443.4ms |
|  |  |  | join j4 j5, aggregate | 226 | 1.28 | 1.73, 1.84, 2.19 | 11% | 6% | 0% | no work 65%, exchange 9%, core 4%, turn 3%, broadcast 2% | Slower machine: it took 161.8ms, 5.2ms of it computing, for rows that take 0.0ns |
|  |  |  | relay | 229 | 1.28 | 1.44, 1.50, 1.63 | 10% | 15% | 0% | no work 42%, other stages 18%, exchange 7%, core 6%, turn 3% | Slower machine: it took 161.4ms, 61.6ms of it computing, for rows that take 41.8ms |
|  |  |  | relay | 229 | 1.28 | 1.41, 1.47, 1.58 | 3% | 15% | 0% | other stages 45%, no work 31%, exchange 4%, turn 2% | Waiting: it was given its last slice only 269.8ms before the end |
| unordered 03_correlation_across_a_join | 11.8 | 4.48 | scan shipments, join j3 | 240 | 0.04 | 1.19, 1.24, 1.30 | 55% | 1% | 1% | other stages 31%, no work 6%, core 5%, turn 1% | Slower machine: it took 834.4ms, 792.9ms of it computing, for rows that take 693.5ms |
|  |  |  | scan shipments, join j1 | 240 | 0.05 | 1.20, 1.27, 1.36 | 27% | 1% | 1% | no work 58%, other stages 12%, core 2%, turn 1% | Slower machine: its last attempt took 66.8ms, 23.6ms of it computing, for rows that take 3.6ms |
|  |  |  | scan invoices | 240 | 1.30 | 2.09, 2.15, 2.24 | 66% | 1% | 1% | core 20%, no work 10%, turn 1% | Slower machine: it took 881.0ms, 641.6ms of it computing, for rows that take 658.3ms |
|  |  |  | join j4, aggregate | 240 | 2.25 | 10.16, 10.91, 11.53 | 14% | 8% | 0% | no work 48%, core 18%, other stages 5%, exchange 4%, turn 3% | Slower machine: it took 3.1s, 1.4s of it computing, for rows that take 2.6s |
|  |  |  | relay | 238 | 2.25 | 6.40, 7.10, 8.56 | 9% | 13% | 0% | other stages 39%, no work 21%, core 14%, turn 3% | Waiting: it was given its last slice only 2.3s before the end |
|  |  |  | relay | 237 | 2.25 | 4.90, 5.68, 7.20 | 12% | 17% | 0% | other stages 44%, core 17%, no work 5%, turn 4% | Slower machine: it took 2.5s, 727.0ms of it computing, for rows that take 762.7ms |
| unordered 09_late_skew | 42.6 | 9.20 | scan scans | 240 | 1.32 | 6.13, 6.33, 6.71 | 75% | 1% | 2% | core 15%, no work 6%, turn 1% | Slower machine: it took 5.0s, 4.1s of it computing, for rows that take 4.4s |
|  |  |  | join j1, aggregate | 240 | 6.72 | 38.27, 39.95, 42.50 | 21% | 31% | 3% | core 39%, turn 3%, exchange 2%, other stages 2% | Slower machine: it took 19.4s, 6.2s of it computing, for rows that take 13.6s |
|  |  |  | exchange | 235 | 6.72 | 6.84, 7.36, 8.89 | 10% | 27% | 0% | other stages 54%, no work 8%, turn 2% | Waiting: it was given its last slice only 2.2s before the end |
|  |  |  | join j1, aggregate | 235 | 7.19 | 8.54, 9.47, 11.99 | 3% | 22% | 0% | other stages 72%, turn 2% | Waiting: it was given its last slice only 305.6ms before the end |
|  |  |  | join j1, aggregate | 2 | 8.89 | 16.57, 35.54, 35.54 | 0% | 1% | 0% | no work 95%, other stages 3% | Waiting: it was given its last slice only 128.8ms before the end |

The peak hour at 60% of capacity, in seconds:

| Template | Queries | Alone | Typical | Slowest 1% | Its slowdown | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| a_carriers_claims | 38 | 0.500 | 0.545 | 0.878 | 1.9 | 0 |
| a_customers_history | 38 | 2.816 | 3.108 | 6.303 | 3.4 | 0 |
| a_customers_month | 104 | 0.178 | 0.212 | 0.494 | 2.9 | 0 |
| a_depots_day | 63 | 0.093 | 0.125 | 0.332 | 3.3 | 0 |
| explain_an_invoice | 132 | 0.040 | 0.031 | 0.225 | 2.2 | 0 |
| key_accounts | 3 | 1.364 | 1.828 | 2.379 | 1.7 | 0 |
| network_report | 3 | 1.948 | 2.498 | 3.280 | 1.7 | 0 |
| quote_a_lane | 104 | 0.019 | 0.024 | 0.089 | 0.9 | 0 |
| revenue_by_currency | 8 | 1.087 | 0.943 | 1.597 | 1.5 | 0 |
| scan_audit | 4 | 3.665 | 3.875 | 7.079 | 1.9 | 0 |
| track_a_parcel | 219 | 0.024 | 0.015 | 0.138 | 1.4 | 0 |

The slots computed for 40% of those 202 s, waited for their core for 7%, and were idle for 53%. Queries waited for a turn for 7,243 slot seconds, and for all inputs together for 538.

## What stands in the way

**The five joins** compute for about two thirds of their time, and take 4.6 times their limit. `20_star` spends 0.9 s in a small shuffle whose slots have no work for 65% of it, and that stage gave the tail of 39%.

**Shuffles.** `09` sends a third fewer bytes, which lowers its limit too, so its ratio got worse. Its join computes for 21% of its time, sends for 31% and waits for the core for 39%. With eight cores, where the tunnel has cores to spare, it takes 2.3 times its limit.
The scans still end before anything is sent. On the grid, the join of `03` has no work for half of its time, while it waits for relays.

**The p99 slowdown** is now mostly waiting for turns. `a_customers_history` takes all workers for 3 s, so two that overlap slow one of them to 2 by arithmetic alone. Wide queries of 0.1 s reach 3.
On 60 machines at 21 queries a second, `a_customers_history` reached 13, with half of the slots idle on average. That was not traced. Nor was the busiest sender on 240, though all sending is under 1% of the time there.

**Joins that do not keep their time from 16 machines to 240.** The figures for 16 are from `394d83fa`.

| Join | 16 | 240 | Why |
|---|--:|--:|---|
| `13_wide_rows` | 3.9 | 19.3 | `documents` is two files, so two workers send all of its 2 GB, and the join waits for them for 75 to 90% of its time. |
| `11_fan_out`, `29_disjoint_periods` | 1.0, 0.6 | 5.5, 2.7 | A small side passes the broadcast limit. The small shuffle then waits for its slowest relay. With false statistics they took 3.4 and 1.8. |
| `05`, `08`, `15`, `25`, `27` | 5 to 9 | 9 to 23 | They shuffle the shipments, `15` and `25` though their keys are in order. |
| `28_top_of_each_group` | 21 | Over 30 | It shuffles all shipments for the window, whose hot partition ends 7 s after the others, and then all scans. |

`06_skew_on_both_sides` takes 17 s because it makes every pair for a sum of products. `22458e50` is a draft that sums them without pairs. It was never tested, so it is reverted.

## Not run

Nothing ran on more than 240 machines. Nor did the misjudged sides, the counts that waver at the broadcast limit, a machine lost at 75% of a shuffle, or the shuffles with true statistics.
