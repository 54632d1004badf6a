# Long queries

## The problems

On three workers, with one restarted every 20 s, a query of five minutes had committed no join slice after twelve. Its slices took a minute, since they were cut from rows and bytes, and each read from every holder.
Of 200 equal joins sent at once, up to 129 failed for want of disk, and the first ended at a third of the time that all need in turn. Beside eight endless scans, a join of 3 s was slowed 5 to 21 times.

## Faults

**Slices are divided by measured time** (`execution/bounding.rs`). The first part keeps its slice's number, so the plan does not change, and a relayed shuffle keeps its homes.

| Option | |
|---|---|
| Stop the stage and cut it again, as `resize` does | It is a pivot of a join, with a budget. Most of the long stages were aggregates. |
| Let a reader wait for the one output that it lacks | Not built. A streaming reader takes all holders in step, so it is nearly always in the middle of an output of the lost one, and cannot go on with another attempt's. |
| Divide until parts are short | "Rank by the whole remaining plan, divide slices by measured time, and take turns for room". The simulator's tasks take a time that does not depend on their size. Each part then looked as slow as its whole, one scan became 3,500 slices, and queries hung. |
| **The same, while parts are seen to take only their share** | `divisions.rs`. |

**Exchanges are copied while they are written.** If each of three workers lives for a minute, a stage of over a minute never seals, and only sealed exchanges used to be copied.

The simulator also found that parts of a relayed slice read the writers' outputs, which the ledger did not know them to need. They are now cut from what the slice really reads.

## Ranks

A query's need is now its whole plan (`WorkLeft`), and workers no longer treat all ranks beyond 10 s alike. That alone was not enough. A query's estimate rises once it has been measured,
so each equal query that had not begun looked shorter than the one that was running. `long crowd 3 2 2000000 1 200`, simulated, as shares of the time of all in turn:

| | The first ends | The median |
|---|---|---|
| The whole plan | 0.44 | 0.67 |
| A query that is a tenth done ranks four times sooner | 0.02 | 0.46 |
| Instead, one that has not begun ranks four times later | It starved a long query beside short ones. | |
| **The second, by 3.3, and fading as the query nears its end**, where it had held up short queries | 0.03 (at worst 0.18) | 0.47 (at worst 0.67) |

## Room

A query waited only for others that held 2% of a disk, and of 200 none does. The threshold is now half of the mean. Once the disks are half full, long queries also take turns by their estimated outputs (`scheduler/room.rs`).

## Results

**Real processes**, one run each, in a build that was barely optimised, on a machine with four times as many busy threads as cores. Every answer equalled the calm run's. The build lacked `divisions.rs`.

| Three workers | Aim | Before | After |
|---|---|---|---|
| Five shuffles, 74 s when calm, with a kill every 5 s | 1.5 | Never ended | 1.36 |
| The same with a pause of 5 s in 20 | 1.3 | 1.27 | 1.28 |
| 200 equal joins of 1.4 s, on disks of 400 MiB that they filled | None fails | 14 to 129 failed, at a larger size | None failed for room. Ten met the script's limit of 300 s, with 280 s in turn. The median ended at 0.71. |

**Simulated**, the median and the worst of three seeds.

| | Aim | After |
|---|---|---|
| Five minutes on 64 workers, with a kill every 20 s: `long kills 64 1 10000000 100 20 3` | 1.3 | 1.04, 1.17 |
| The same with pauses | 1.3 | 1.02, 1.09 |
| An hour on 32 × 2, with a kill every minute, one seed: `long kills 32 2 10000000 1200 60 1` | It ends | 0.87 of the calm run |
| 200 equal joins: the last, over all in turn | 1.15 | 0.92, 0.92 |
| A join of 4 s beside eight that are eight times longer: `long beside 3 2 10000000 1 8 3` | 2 | 1.83, 1.86 |

## What stands in the way

- With cheap rows, copying is itself the cost. Three simulated workers whose rows cost 30 times the plan's took 1.9 times as long with a kill every 20 s, since each kill has two thirds of all outputs copied again.
- Equal queries that are longer than their first claim of 2 s still interleave: the median of 100 ended at 0.66. A larger claim would let a `LIMIT` wait behind reports.
- Memory is in no estimate, and no query takes turns for it.
- Slices of joins in place, of sorts and of results are not divided.
- An hour's shuffle on 7,680 slots has millions of slices, each of which lists all outputs. The simulator cannot run that, so it is not known that a coordinator can.
