# Whose task runs next

**The problem.** The number that matters is the slowest 1% of slowdown, and the aim is 4 at 60% load.
The first scheduler gave each free slot to the query that had the fewest. It knew no users, and a
task kept its core for up to 250 ms.

## The order

One query can use every core, so the cluster is nearly one server, and orders can be compared in a
model before any is built: `scripts/python -m benchmarks.queueing`. These are p99 slowdowns, the median
of nine seeds and the worst. The model knows each query's length, which the engine does not.

| Order | At 60% | At 72% | |
|---|---|---|---|
| Even shares, as we had | 5.1, 7.3 | 7.2, 14.5 | Misses the aim even in the model. |
| Least served first | 4.5, 5.5 | 5.5, 9.8 | Needs no lengths. Starves the long. |
| Shortest remaining first | 2.3, 3.0 | 2.7, 4.3 | Starves the long, and rewards sending many small queries. |
| Worst slowdown first | 3.0, 4.0 | 4.0, 6.9 | Makes every query as slow as the worst. |
| A deadline of three lengths | 2.7, 8.9 | 7.3, 36.2 | Once all are late it is first come, first served. |
| **By finish under even shares** | 2.4, 3.3 | 3.0, 4.5 | Nothing ends later than under even shares. |

We built the last (`5ad0985`), which is known as the fair sojourn protocol. It is nearly as good as the
best, and fairness among users is part of it and not a second mechanism. Only it and the first were
built; the others were compared in the model alone.

An order is worth little if a core comes free only when a task ends, because a long query refills
every slot at each of a short one's stage boundaries. So a worker takes more tasks than it has slots,
and gives out turns (`worker/src/turns.rs`). That also lets several coordinators share a worker.

## Admission

To admit short queries first one must know which are short, and our estimates are wrong by design. So a
queued query is run for 250 ms of slot time and keeps what it did. No estimate is asked.

## What went wrong

The first build had a p99 of **6.4** on a quiet machine (scale 30, six workers of two cores), and its
slowest queries were the *shortest*: lookups of 8 ms waited 0.6 s. The timelines of the slowest queries
showed three causes, none of which the model has.

| Cause | Mended in |
|---|---|
| We divided the cluster's time, idle slots included. No query uses all of it, so a long one was soon owed more than it had left, and shut everything out. Now only used time is divided. | `2028760` |
| A scout was priced as a scan of its whole table, so a fresh lookup ranked as a report and waited 0.4 s for its first task. This came with the fix above. | `d4df89d` |
| Shares that a user did not need, or that an overestimate had claimed, were dropped. The even division fell behind the real cluster, and users paid for queries that had long ended. | `c2a93be`, `39936b4` |

With those, and with [row groups skipped earlier](skipping.md), the same run had a p99 of **2.9**, and
0.17 s for the short queries. [The benchmarks](earlier-benchmarks.md) have the rest. We tried to tune this on a machine that
was busy with builds. There the same code gave a capacity of 36 or 96 queries a second, and only the
timelines were of any use.

A change of order is also a new test of everything else. This one made the simulator find
[a wrong answer](recovery.md) that a million queries had missed.
