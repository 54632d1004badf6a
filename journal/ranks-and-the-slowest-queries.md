# What makes the slowest 1% slow

## The problems

On [240 machines](all-steps-on-240-machines.md) the p99 slowdown at 60% of capacity was 2.7, and on 60 of eight cores 4.4. There `a_customers_history` reached 13, and that had not been traced.
The rehearsal answered 1,372 lookups a second of 2,000. And `tests.checker.crowd` had never passed.

**The machine was shared.** Its load was from 40 to 600 on 32 cores, so each figure from real processes says how far it can be trusted.

## Lookups

A profile put 18 to 21% of the coordinator's time on its scheduling thread, which was 78 to 84% full.

| Cause | Share of that thread | Now |
|---|--:|---|
| Each step asked again all the lookups that waited for the hot parcel's two holders. | 40% | One is asked when a holder has fewer tasks than when it was refused, or after 30 ms. |
| The thread searched the tables' bounds to plan the one task. | 17% | That is planned with plan version 1. |
| It freed the oldest kept profile. | 10% | The client's task does. |

Together they halved the thread's time for a lookup, and **gained nothing**: 2,010 a second, against 2,160 on a fresh cluster before. The next wall was our own. The stand-ins decoded every query's program under one lock,
so a thousand workers took their lookups one after another. Without that there were **3,300 a second** on 1,000 × 1, at 2.0 ms each, with the thread 46% full. Those two figures are single runs of 6 s on twelve cores, of a build with only the coordinator's crates
optimised, on a fresh cluster. At its old 0.37 to 0.57 ms a lookup, the thread could not have passed 2,700.

A release build of `0b5f85c3` answered **2,387** a second on 240 × 32, where there had been 1,711, with the thread 40% full. Three other runs of it, two on 1,000 × 1, gave 413 to 1,190 at loads of 170 to 600, and say nothing.
Neither good figure came after the peak hour's mix, as the rehearsal's does. That had cost the earlier program 13%.

What is left is spread out. Planning is a tenth, of which nearly half asks whether to fetch columns late. Pinning the tables is 7%, and asking the catalog twice whether it has changed 5%.

## The limit

A slowdown of 2 is what queueing alone costs this mix. One query in twelve needs the whole cluster, and two of those often meet. A fluid model had the real `Shares`, the mix's times on the 240 machines, and 12,000 arrivals that are no lookups.

| p99 slowdown | Times as on 240, 50% busy | As on 60 × 8, 58% busy |
|---|--:|--:|
| The least work left goes first, and all lengths are known | 1.89 | 2.10 |
| Today's rank, with estimates within a tenth | 2.09 | 2.25 |
| Today's rank, with each template's price off by 0.3 to 3.6 until it has run | 2.08 | 2.39 |
| The same, in proportion to the work left and with full momentum | 2.09 | 2.39 |
| With a user's queries served in turn, and not each at a share | 2.07 | 2.39 |
| That, and a head start by the square root of the length | 2.00 | 2.42 |
| That, and ageing by a factor of three | 2.07 | 2.47 |

So we left the formula alone. Serving a user's queries in turn lowered only the single worst slowdown, by about a fifth. The scale benchmark now saves the first row's figure for its own arrivals, and the stages of its 16 slowest queries.

## What the traces showed

A real coordinator ran the mix on 60 × 8 stand-ins that give their slots to the query that is due first. (That is the commit "Let stand-ins give their slots to the query that is due first". It is reverted, since the rehearsal was not measured with it.) Each query's claim and rank were logged at every tick.

1. **A query seemed longer the further it got.** Only commits counted as progress, and a running attempt was taken to need as long again. A stage of one wave claimed 0.33 s when 0.04 were left, and was overtaken for half a second.
   Now an attempt gains ground until it has had twice its expected time.
2. **A stage that was priced too high was never measured.** `a_customers_history` was priced at four times its work. So it ranked as long, got no slot, and stayed so. We think that this was the 13, but did not see it on real machines.
   Now a claim that rests only on prices shrinks while it waits.

| | Before | After |
|---|--:|--:|
| Simulated: a query of 61 ms that is priced at fifty times that, among eight clients with queries of 0.64 s | 5.4 s | 1.6 s |
| Stand-ins, both at once with the same 1,161 arrivals: p99 slowdown, where the limit is 2.27 | 3.10 | 2.91 |
| The worst there, where the limit is 6.1 | 9.0 | 10.2 |
| `tails uneven-peak 16 8 10000000 4`, where the limit is 2.61 | 3.33 | 3.36 |
| `long crowd 3 2 500000 4 200 1`: the median, over all in turn | 0.49 | 0.56 |

The first row is the gain of the second change, and the last probably its cost. **We found no scene in which the first change gains by itself,** and on the peak hour the two together are within the noise.

**Wrong guesses.** We expected short queries to wait for turns on real workers. On eight, each held to one core, two long joins took the typical `a_customers_month` from 23 to 33 ms and `a_carriers_claims` from 56 to 65.
On the stand-ins a stage's way through the coordinator took 2 to 20 ms. Gaps of 200 ms on local workers struck lookups and pivots at the same moment, which points at the catalog's disk, on which others were building.

## The crowd

`tests.checker.crowd` keeps 300 queries open on five workers of one slot, and calls a query hung after 180 s. It passed with the program as it was before these changes: 1,700 queries, the slowest in 106 s.
It failed after them, at a load of up to 370. The queries that ended in its last 200 s had needed 440 processor seconds, which is all that its workers got. So the last of them is late in any order, unless the workers get 2.5 cores.
In the run that passed, some of the slowest needed only 0.1 to 0.2 s, which is what the second change is for.

## The aims

All are of `0b5f85c3`. Simulated figures are the median and the worst of three seeds (`tails PLAY WORKERS SLOTS 110000000 3`).

| Simulated | Aim | 1,000 × 1 | 240 × 32 |
|---|--:|--:|--:|
| A join in place, over its ideal | 1.2 | **1.28**, 1.38 | **1.65**, 2.31 |
| From 90% of the workers to the last | 10% | 9.5%, **20%** | **24%**, 49% |
| Rows read from afar | 2% | 0.01% | 0.01% |
| p99 slowdown at 60% of capacity, and that of the perfect cluster | 2 | **2.27**, and 1.60 | Not run |
| The busiest sender, over the mean | 5 | **457**, 542 | Not run |

[What stands in the way](tails-and-turns.md#what-stands-in-the-way) of the tails has not changed. The busiest sender has 150 MB and the mean one a third of a megabyte, so that ratio says little.

| Three real workers, with every answer checked | Aim | Measured |
|---|--:|--:|
| A join of 3.1 s beside eight endless scans, three runs | 2 | 1.9, **2.1**, 1.8 |
| The same with costly rows | 2 | 1.7, 1.8, 1.8 |
| 200 equal joins of 0.5 s, on disks of 400 MiB that they filled, two runs: failures for room | 0 | 0 |
| The last of them, over all in turn | 1.15 | **1.26**, and **over 1.42**: 22 met the script's limit of 140 s |
| The median, over all in turn | 0.69 | **0.79**, **1.00** |
| 600 users at 60% of capacity, three runs of 1,200 queries: p99 slowdown (`benchmarks.load --scale 5 --workers 3 --slots 2 --users 600`) | 2 | **2.3**, **2.05**, **2.9** |
| The same with a worker killed for good, and paused, one run each | 2.5 | **8.7**, **6.7** |
| A query of 810 processor seconds with a kill every 20 s, one run: its processor time over a calm run's | 1.3 | 1.14 |

That last row is no wall time, since the machine gave the two runs unequal shares. The run with pauses met its limit of 750 s, where the calm one took 648. Nothing was run on 64 real workers.

## What stands in the way

- **Queueing.** Of the slowest 1% among 600 users, nearly all are `a_customers_history` and the reports. Two workers of three are at 90% of their capacity, and the model's perfect cluster has a p99 of 3.1 already at 80%.
- **Equal joins of under a second advance together.** The first of 200 ended after 93 and 102 times its time alone. So they fill the disks, and write 6 to 9 GB where one alone writes nothing. The earlier program did the same.
  The simulator shows it when rows cost ten times their price (`long crowd 3 2 200000 10 200 1`: the first ends at 0.48, and at 0.04 with true prices). A query's estimate rises once it is measured, and for so short a query the momentum that offsets this has mostly faded.
- **Prices are corrected by one factor for all queries.** Templates that come again and again are each off by their own, so one factor for each shape of stage would mend both that and their forecasts. It was not built.
- **The hour on 240 × 32 is not shown.** `long kills 240 32 10000000 1200 60 1`, and the same join in place, had not ended after 1,000 processor seconds each. They took 1.6 and 0.9 GB by then.
  A join in place of 137 s did end there, in 1.00 of its calm time with a kill every minute (`long in_place 240 32 10000000 100 60 1`, one seed).
