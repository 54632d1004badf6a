# What short queries wait for

**The problem.** With 600 users at 60% of capacity the p99 slowdown was 2.3. Beside two heavy joins it was
9.7, and with a worker paused too 10.7. Those are from `scripts/python -m benchmarks.peak --seeds 1 --length 0.7`
on a release build of `59bb55a1`: five workers of one core and 1 GiB, scale 5. The machine was shared with builds.

## Where the time went

We split each query's time by its profile: outside the scheduler, in it with no task, and with a task running.

| They waited for | How we knew | What we did |
|---|---|---|
| Cores | By the rule of turns. Patience was capped at 200 ms, which a task reached after 0.2 s of computing. From then on it shared the core evenly with each report. | Turns go strictly by rank. Whoever has waited 200 ms gets one. |
| Their rank | By the rule of shares. Near the end of each stage a report "wants only a little more", and went ahead. | Queries of under a second of the cluster have a head start of up to 32 times. |
| A rank that was out of date | Tasks of 15 ms stayed on a worker for 1.0 to 1.3 s. Each kept the rank that it was sent with. | Each tick tells a worker the new ranks, if their order has changed. |
| Places | By the rule of places. A worker of one slot and 1 GiB has four, and tasks that are set aside keep theirs. | Further places are kept for short queries, and more for lookups. |
| The catalog's disk | Beside heavy joins a lookup took 122 ms on average: 35 outside the scheduler, and 40 in it with no task and no wait for a slot. The slowest, with four pivots, spent 0.8 of its 1.1 s so. Each pivot waits for a sync, and a beginning waited behind the syncs of others. | A second thread syncs. [A lookup is one task](lookups.md), and has no pivots. |
| A paused worker | It got new tasks for 750 ms, which is 2.5% of 30 s. | After three missed heartbeats short queries avoid it, and race their tasks on it. |

We had guessed that turns were too long, and thought of a spare thread on which the kernel would preempt them.
In a whole run 883 turns took 8 to 16 ms, 69 up to 32 ms and 9 more, so we did not build that. We did not measure
waits for memory or for the exchange's threads apart, and changed neither.

## Each change by itself

p99 slowdowns on five simulated machines, twelve seeds: `cargo run --release --example timed crowd 5 1500000 12`,
and the same with `reports`. All rows have the strict turns and the kept places, which were not timed alone.
The one run on real workers had only the turns, the head start and the places, in a less optimized build on a busy
machine, at the old build's rate of arrivals. It was no better: 5.0, and 10.3 beside the joins. Its profiles showed the
stale ranks and the syncs above. The finished design has not been timed on real workers.

| | Without reports | Beside two | A report's seconds |
|---|---|---|---|
| No head start | 3.96 | 4.83 | 19.6 |
| No new ranks | 3.45 | 4.40 | 18.9 |
| **Both** | 3.29 | 4.04 | 19.1 |
| And no overtaking by overdue queries | 3.52 | 4.02 | 19.4 |
| And a head start that shrinks by the fourth power | 3.30 | 3.95 | 18.6 |

What is left is mostly not the reports' doing. Queries that each want all cores queue behind each other, and
[the best order in a model](fair-shares.md) has 2.3 at 60%. So no order reaches 1.5 with this mix. Only cheaper
queries do.

**What failed.** With the head start alone, a long query did not end while ever new users kept the cluster full
of short ones. Now it earns the head start too, as it falls behind its share by its own length. The table was
measured before that. We had expected a query of a second to end within ten in that scene, but it takes several times
that: those who went first keep their parts of the division, so its own stays small.

## Overload

A coordinator on one core had grown to 256 sandboxes. Now statements wait for a core before they take one, users in
turn. One that has held a core for 25 ms goes on without it, since it may be waiting for a bucket. A query that a
full queue would refuse is refused before it is planned. It still gets its row in the history.

Each ended query's profile was drawn, compressed and saved, only to be pruned a minute later. Now 64 routine ones are
saved a second, and the latest 2,000 wait in memory. The price is that a coordinator which is killed in a rush loses
those, and that other coordinators see them later.
