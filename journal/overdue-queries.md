# Why lookups waited for 23 seconds

**The problem.** With 200 clients that never pause on 240 machines, the slowest lookup of every kind
took 22 to 25 s, in a run that sent queries for 20 s. So they had waited for the arrivals to stop.

We suspected the holders of the small tables, the memory's seats, and the catalog. To find out we ran
the same traffic on 64 worker processes, each in a control group of its own, on six cores of a busy
machine, with stored tables of scale 5. The timelines showed lookups that had **no task at all** for
8 s, and `system.queries` had most of the 200 waiting for `slots`.

**The cause** is a known weakness of [our order](fair-shares.md). A query is ranked by what it would
still need under even shares, and its length is a guess. The planner prices work on a fast, idle core,
so on slow, crowded ones nearly every query is still there when it should have ended. All of those
had rank zero, and ties went by id. The order had become first come, first served.

## What we changed

| | Why | In |
|---|---|---|
| No rank falls below that of a new query a quarter as long | Overdue queries are served shortest first. | `0dde414` |
| An overdue query keeps its share, and its floor sinks as that adds up | Else short queries could starve it, and so could slightly shorter ones. | `0dde414` |
| Guesses are scaled by what recent tasks really took | A new stage of a report looked as small as a lookup. | `0dde414` |
| The rank is scaled by the root of the part that is left | A lookup's last, tiny stage waited 15 s because of what it had already used. | `b909736` |
| Stages are cut for fewer workers while many queries run | In simulation, four times the price of a worker gave 117 queries a second, not 95. Sixteen times gave 112. | `3a5c522` |

Seconds, on those 64 processes, one run each. They are ten times slower than machines, so that a lookup
there is a second or two of work and no longer small against its fair share.

| | Before | The floor alone | `b909736` |
|---|---|---|---|
| `quote_a_lane`: p50, p99 | 5.3, 9.7 | 0.40, 15.0 | 0.39, 4.2 |
| `track_a_parcel` | 5.2, 9.5 | 0.86, 15.3 | 0.91, **13.1** |
| `a_customers_history` | 10.1, 14.3 | 24.6, 38.7 | 26.5, 43.5 |
| Queries a second | 26 | 30 | 31 |

## What it costs

With 200 queries always present, somebody must wait. Whatever the lookups no longer do, the wide
queries do, and they are more than 1% of all. These are slowdowns on [simulated machines](stragglers.md),
at `4fc90b8` and `7ef618c`, from `cargo run --release --example timed` with the arguments given.

| | Queries a second | p90 | p99 | p99 of lookups |
|---|---|---|---|---|
| 60% of capacity: `steady 12 4000000 60` | 9.6, now 9.9 | 1.3, now 1.2 | 4.6, now 3.6 | 1.4, now 0.9 |
| The same on 240: `steady 240 750000 18` | 38, now 45 | 1.5, now 1.3 | 5.2, now 3.5 | 1.7, now 1.1 |
| 200 clients: `rush 240 750000 6` | 73, now 76 | 29, now 6.1 | 94, now **184** | 7.4, now 0.8 |

So far beyond capacity the slowest 1% got worse. Only an order that slows every query alike would
avoid that, and we kept the promise to short ones. The throughput fell from 85 queries a second on 64
machines to 38 on 240, but those were 1.8 times slower. We found no other cause than the width of stages.

## Tried and left

Strict priority in a worker's turns, in place of patience, moved the p99 from 3.85 to 3.67 on 240
simulated machines, and from 3.98 to 3.93 on twelve. Floors of a whole length and of a hundredth gave
4.05 and 4.37 on twelve, no sinking 4.30, and no root 4.29. Those differences are close to the noise
between seeds.
