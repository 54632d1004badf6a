# The third run on 240 machines

## The questions

1,000 machines wait for a clean [rehearsal](rehearsal-at-full-size.md), and for 240 to have answered what they can. Neither holds. The rehearsal of the other suites names many joins that write over 1.5 times as much for each slot as on 16 workers.
And since [the last run](all-steps-on-240-machines.md), the ranking, the sizes of slices, the recovery of readers and the exchange have changed, and four steps have not run on today's design at all.

1. Do the five joins keep their time, and do shuffles come nearer their limit?
2. Does the p99 slowdown fall, calm and with faults? If not, what do the slowest queries wait for?
3. Do `13` and `28` end within their limit, and is any join slowed by over 1.3 by false statistics?
4. Does a misjudged side pass a budget, do wavering counts change a join over twice, and what does a machine cost that is lost late in a shuffle?

Sixteen machines run first. They give the yardstick, and show whether the program works on separate machines.

## The answers

**No answer was wrong, and no join whose runs ended was slowed by over 1.19 by false statistics. The p99 slowdown got worse, and the shuffles still miss their aim. One bug made a join of 4 s pass 30 s.**

The method is that of [the run before](all-steps-on-240-machines.md#the-answers), and so are the checks of the answers: most of the 30 joins were only compared with their own run under true statistics.
The program was `0b5f85c3`, with the seeds 8016 and 8240, and [its raw results are kept](../benchmarks/results/scale/0b5f85c3). **Each figure is one run, or the two that are given.**
The program lacks [the changes for crowds](a-crowd-on-thousands-of-slots.md), which have run on no separate machines. The two runs used 146 core-hours.

The fixed computation took the median machine of 240 1.04 times as long as that of 16. Plain TCP gave it 67 MB/s, against 107 on 16 and 77 in the run before.

| With false statistics | Aim | 16 | 240 | 240 with `45270375` |
|---|--:|--:|--:|--:|
| The five joins, in two runs | 12 s | 7.8, 7.8 | 11.0, 10.4 | 10.7, 9.7 |
| Their efficiency: as measured, and corrected | 80% | | **73%, 76%** | 92%, 115% |
| From 90% of the workers to the last, in the worst of those ten | 10% | | **15%** | **39%** |
| Scanned bytes from other workers, in the worst | 2% | | 1.1% | 1.1% |
| Work repeated with no fault, in the worst of the five | 1% | | **2.4%** | **2.1%** |
| The worst regret of 28 joins. `21` was left out, and `28` passed 30 s with true statistics. | 1.3 | | 1.19 | **1.40** of 27 |
| `03` and `09` on keys in no order, seconds | | 6.3, 20.6 | 11.9, 36.0 | 11.8, 42.6 |
| Those over their limits | 2 | | **3.2, 4.1** | **2.6, 4.6** |
| A worker's processor time in those, over that on 16, corrected | 1.25 | | **1.43, 1.37** | |
| A machine lost at 75% of `03` in no order, over a calm run | 1.15 | | 1.12 | |
| Loading, seconds. Corrected, that is **1.43** times. | 1.3 times 16's | 201 | 301 | 295 |
| A large side said to have 10 MB: regret in place, and shuffled. No budget was passed. | 1.5 | | 1.01, 0.95 | |
| A tiny side said to have a billion rows: regret | 1.5 | | 0.81 | |
| The most changes of strategy at the broadcast limit, in six runs with no slowed worker | 2 | | 2 | |
| p99 slowdown at three queries a second, of 180. **One passed its 30 s.** | 2 | | **4.1** | **2.6** |
| Capacity, in queries a second | | | 6.3 | 5.9 |
| p99 slowdown at 60% of that, of 1,060 | 2 | | **3.5** | **2.7** |
| The same with a crash, a pause of 30 s and a partition of 20 s, of 456 | 3 | | 3.0 | **3.9** |
| The busiest sender over the mean, at 60% | 5 | | **14** | **14** |
| 200 long queries at once: failures, and busy slots | 0, 85% | | 0, 93% | 0, 96% |
| Exact streams with pivots, during another crash, pause and partition. Four met a fault. | All | | 13 of 13 | 16 of 16 |
| Lookups a second | 2,000 | | **1,790** | **1,962** |
| Wrong answers of 20,262; workers over their budget | 0 | | 0; 0 | 0; 0 |

The run with faults had a lower p99 than the calm one, so one run's p99 is uncertain by 0.5 or more. That it fell with faults is no gain that we can claim, and that it rose without them may be partly chance.
`13` went from 19.3 s to 5.7, `11` from 5.5 to 1.3, `15` now takes 3.4 and `06` 12.9, where it took 17. The first run after the load was cold, and took 18 s for the five joins.

## The join that passed 30 s

At three queries a second, one `scan_audit` had joined a quarter of its rows in place. It then logged that "the rest is on course for 312483136535942397952" rows, and turned into a shuffle.

A slice's latest rate is its new rows over its new progress. That progress is a product of two quotients, so it can grow by 1e-16 when the slice has only read ahead. One batch of joined rows over that gives about 1e20.
`b591469c` takes no rate unless the first join has taken new rows. We found the cause from the size of that number, and a unit test has the same arithmetic. **The mend has not run on separate machines.**

## Where the time goes

This is the second run of the five joins on 240 workers, and the two shuffles.

| Query | Seconds | Limit | Stage | Workers | Launched | Half, 90%, last | Computing | Sending | Disk | Waiting | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01_correlated_filters | 0.8 | 0.26 | scan shipments, join j1, aggregate | 240 | 0.02 | 0.71, 0.74, 0.79 | 72% | 0% | 1% | no work 20%, core 4%, turn 1% | More work: it had 1.1 times the average rows |
| 03_correlation_across_a_join | 1.4 | 0.26 | scan invoices, join j1 j2, aggregate | 240 | 0.03 | 1.14, 1.21, 1.30 | 66% | 1% | 2% | core 17%, no work 10%, files 2%, turn 1% | Slower machine: it took 1.2s, 828.2ms of it computing, for rows that take 817.4ms |
| 09_late_skew | 3.7 | 0.64 | scan scans, join j1, aggregate | 240 | 0.01 | 3.02, 3.38, 3.64 | 75% | 0% | 1% | no work 12%, core 11%, turn 1% | Slower machine: it took 3.4s, 2.6s of it computing, for rows that take 2.5s |
| 19_chain | 2.3 | 0.78 | scan scans, join j2 j3 j4 | 240 | 0.12 | 1.98, 2.07, 2.12 | 74% | 0% | 3% | core 12%, no work 9%, turn 1%, broadcast 1% | Slower machine: it took 1.9s, 1.6s of it computing, for rows that take 1.8s |
| 20_star | 2.2 | 0.17 | scan customers | 240 | 0.06 | 0.14, 0.16, 0.33 | 36% | 4% | 0% | no work 47%, files 7%, core 4%, turn 1% | Slower machine: it took 210.9ms, 56.8ms of it computing, for rows that take 65.9ms |
| | | | scan shipments, join j2 j3 | 240 | 0.34 | 1.25, 1.31, 1.39 | 62% | 1% | 4% | core 18%, no work 12%, turn 1%, broadcast 1% | Slower machine: it took 950.6ms, 690.0ms of it computing, for rows that take 592.4ms |
| | | | join j4 j5, aggregate | 153 | 1.39 | 1.88, 2.00, 2.18 | 19% | 5% | 0% | no work 57%, core 9%, exchange 6%, turn 2%, broadcast 1% | More work: it had 1.9 times the average rows |
| | | | relay | 173 | 1.39 | 1.55, 1.59, 1.71 | 21% | 10% | 0% | no work 34%, core 15%, other stages 15%, exchange 3%, turn 2% | Slower machine: it took 185.1ms, 28.3ms of it computing, for rows that take 0.0ns |
| | | | relay | 171 | 1.39 | 1.51, 1.54, 1.68 | 6% | 10% | 0% | other stages 41%, no work 38%, core 2%, turn 1%, exchange 1% | Waiting: it was given its last slice only 276.3ms before the end |
| unordered 03_correlation_across_a_join | 11.9 | 3.68 | scan shipments, join j1 | 240 | 0.04 | 0.76, 1.63, 1.84 | 25% | 1% | 1% | other stages 52%, core 10%, no work 10%, turn 1% | Waiting: it was given its last slice only 241.0ms before the end |
| | | | scan shipments, join j3 | 240 | 0.05 | 1.63, 1.71, 1.85 | 49% | 1% | 0% | no work 39%, other stages 6%, core 4%, turn 1% | Slower machine: it took 1.1s, 1.0s of it computing, for rows that take 952.0ms |
| | | | scan invoices | 240 | 1.84 | 2.82, 2.87, 2.91 | 70% | 1% | 1% | core 18%, no work 9%, turn 1% | More work: it had 1.1 times the average rows |
| | | | join j4, aggregate | 239 | 2.92 | 10.63, 11.44, 11.78 | 15% | 7% | 0% | no work 49%, core 18%, other stages 5%, exchange 3%, turn 2% | Slower machine: it took 2.4s, 1.0s of it computing, for rows that take 2.0s |
| | | | relay | 239 | 2.92 | 6.96, 7.51, 10.60 | 11% | 11% | 0% | other stages 36%, no work 23%, core 15%, turn 3% | Slower machine: it took 2.1s, 511.2ms of it computing, for rows that take 575.9ms |
| | | | relay | 235 | 2.92 | 5.46, 6.08, 8.86 | 15% | 15% | 0% | other stages 41%, core 19%, no work 7%, turn 4% | Slower machine: it took 3.0s, 954.2ms of it computing, for rows that take 973.6ms |
| unordered 09_late_skew | 36.0 | 8.74 | scan scans | 240 | 1.70 | 6.98, 7.18, 7.44 | 77% | 1% | 1% | core 14%, no work 6%, turn 1% | More work: it had 1.3 times the average rows |
| | | | join j1, aggregate | 240 | 7.45 | 33.05, 33.99, 35.90 | 26% | 19% | 2% | core 48%, no work 2%, turn 2%, other stages 1%, exchange 1% | Slower machine: it took 22.0s, 4.1s of it computing, for rows that take 0.0ns |
| | | | exchange | 237 | 7.45 | 7.59, 7.89, 9.95 | 17% | 17% | 0% | other stages 44%, no work 21%, turn 1% | Waiting: it was given its last slice only 2.5s before the end |
| | | | join j1, aggregate | 237 | 7.54 | 9.27, 9.85, 11.46 | 4% | 16% | 0% | other stages 70%, exchange 8%, turn 2% | Waiting: it was given its last slice only 801.8ms before the end |
| | | | join j1, aggregate | 3 | 9.96 | 15.52, 17.81, 17.81 | 2% | 5% | 0% | no work 66%, other stages 27% | Waiting: it was given its last slice only 2.6s before the end |

The peak hour at 60% of capacity, in seconds:

| Template | Queries | Alone | Typical | Slowest 1% | Its slowdown | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| a_carriers_claims | 67 | 0.568 | 0.659 | 1.253 | 2.5 | 0 |
| a_customers_history | 50 | 2.734 | 3.388 | 11.473 | 4.1 | 0 |
| a_customers_month | 150 | 0.169 | 0.226 | 0.575 | 4.0 | 0 |
| a_depots_day | 103 | 0.091 | 0.115 | 0.399 | 4.0 | 0 |
| explain_an_invoice | 184 | 0.040 | 0.031 | 0.238 | 2.4 | 0 |
| key_accounts | 4 | 1.550 | 1.312 | 2.374 | 1.5 | 0 |
| network_report | 4 | 2.257 | 2.185 | 3.326 | 1.5 | 0 |
| quote_a_lane | 160 | 0.017 | 0.019 | 0.182 | 1.8 | 0 |
| revenue_by_currency | 10 | 0.967 | 1.150 | 2.006 | 2.1 | 0 |
| scan_audit | 6 | 3.878 | 9.873 | 14.970 | 3.9 | 0 |
| track_a_parcel | 322 | 0.022 | 0.016 | 0.169 | 1.7 | 0 |

The slots computed for 44% of those 280 s, waited for their core for 7%, and were idle for 48%. Queries waited for a turn for 15,022 slot seconds, and for all inputs together for 529.

## What stands in the way

**The p99 slowdown.** A perfect cluster would have had 1.3 with these arrivals, by the benchmark's own model. All of the twelve slowest queries ran beside others that take every worker, and they are of two kinds.

- Eight are short queries of 0.1 s that take 0.35 to 0.6. They have several stages in a row, and one of them is late on a busy worker, such as a last stage of one task that took 0.2 s. Why a short task waits so long there was not traced.
- Four are long ones in a burst of four or more such queries, which take turns. `scan_audit` took 14 to 15 s twice, with its usual processor time.

Whether [the new ranking](ranks-and-the-slowest-queries.md) made this worse is not known, since the arrivals differ too.

**The efficiency** fell mostly because 16 machines ran faster, at 7.8 s against 9.4. The large scans compute for 62 to 75% of their time on 240, and `20_star` still spends 0.8 s of its 2.2 in a small shuffle.

**Shuffles.** Fewer bytes lower the limit as much as the time. `03` did not get faster: its join still has no work for half of its time, while two rounds of relays share the same core.
`09` waits for its core for 48% of its join. The network's tunnel uses that core, and the scans end before anything is sent.

**The busiest senders** send for all of the long templates, and the same worker led both runs at 60%. Sending is under 1% of all slots' time.

**Loading** takes half as long again as on 16 machines. That was not traced.

## Not run

**Nothing ran on 1,000 machines,** since the rehearsal [still names walls](walls-in-plans.md). Nor did machines of several cores run again, or the shuffles with true statistics.
