# A scheduling thread with room

## The problem

One thread steps the scheduler for all queries. [The rehearsal](rehearsal-at-full-size.md) had no valid figure since packs came, and its load at 240 × 32 had never ended.
At `394d83fa`, on 1,000 stand-ins of one slot, `05_skew_on_one_side` did not end in ten times its paced time, and had 45 steps of over 20 ms, up to 300.

Unless a line says otherwise, a figure is one run on twelve cores of a busy machine, with `perf` on the scheduling thread. Shares are of that thread's time.

## Work that grew with what had been done

| Where | Why | Now | It had taken |
|---|---|---|---|
| `Ledger::missed_by` | A fetch that its readers have used up is dropped, and so counts as lost. Each placement compared all of those with all waiting slices. A real loss would have done the same. | Such outputs are *unwanted* until one of their readers is reopened. | 30% of four joins, in steps of up to 100 ms. `05` went from over 15 s to 5.7. |
| `choose_home` | It visited every home for each attempt. | A home is asked again when it has gained room, or its missing input has been written. | 44% of a shuffle, earlier. It is now 5%. |
| `Releases::admits` | It summed all pages in flight at each event. A load has one for each slot, so at 7,680 slots a backlog made each event dearer. | Running sums | A quarter of that load |
| `race_stragglers` | It sought a racer among all workers for each of up to 2,048 attempts. | 128 at a tick | Steps of 26 ms |
| The ledger's check of itself | It visited 100,000 outputs at once. | An even sample, beyond 8,192 slices. Tests still check all. | Steps of 14 ms |

## Planning on other threads

Counted fuel could not bound one search for a join order, or the cutting of one wide stage, and every new rule had to remember to burn it.

| Option | |
|---|---|
| Make those two resumable | Each would need a state machine of its own, and so would the next long piece. |
| Lend the planner to another thread | Placement and recovery read it at any time. They would wait, or see a plan whose commands the ledger has not had. |
| **A copy goes on, and takes the original's place** | The original stays readable, and the other thread makes the copy. |

The planner pauses before it advances on 128 slots or more, and before a review of six joins or more. The ends of the query's attempts wait for the copy, and then 64 are taken up in a step.
Whatever else changes the original makes the copy stale, which shows as another `Arc`. So the journal has no entry that the copy has missed, and a replay goes on in place.
The other thread also builds the ledger's entries for new stages, and their digest. The simulator delays the answer at random, and a quarter of the seeds of `pivot_chaos` pause at every advance.

It costs a query two more passes through the mailbox and one copy at each advance. So a query of over 256 stages, such as a deep recursion, plans in place as before. Its gain was not measured alone.

## Many queries

An attempt costs the thread about 45 µs, and no part of that is over a sixth. So what counts is how many there are, and what is spent on asking in vain.

| Option | |
|---|---|
| Leases, or a thread for each group of queries | Not built. They change the ledger or the order of queries, and the following took a few dozen lines. |
| Size slices by the number of queries at planning | It was there. But 200 queries that arrive together were planned among few, and those run first. |
| **Stretch slices by the rate of attempts** | Among eight queries or more, a factor rises while over 4,000 attempts begin in a second. Each request for slices journals it. |

**The stretch alone gained little:** the mix went from about 16 queries a second to 18, and 200 long queries from 94% of the thread to 82%. A window of a scan covered a part of one lap of the ring, so each disk had
one stripe in it however long its slice might be, and each second holder had a slice of its own. A stretched scan now takes windows that go round the whole ring, and may mix second holders.

Three more changes went in together, and were not measured alone. A worker that has been refilled is no longer news to the other queries. Ranks are kept for some milliseconds.
Sweeps, balancing and the search for a long query's stragglers are up to eight times rarer in a crowd.

## Wrong figures of our own

- The mix's rate counted the queries that had ended within the window, which leaves the long ones out. It showed 31 a second where the truth was 16. It now divides all that were sent by the time until the last has ended.
- The stand-ins' tables had no statistics, so no query ran as a lookup. That also showed a real fault: a short query that fetches columns late was priced as a whole scan, and waited for over a minute behind 200 long ones.
- A computed key had 100 values. We took that for the reason why `25_computed_key` runs long, but mending it changed nothing.

## The figures

`python -m benchmarks.rehearsal --suites freight --parts stand_ins crowd --shapes 16x1 1000x1 --limit 12 --crowd-seconds 21`, with the coordinator's main crates at `opt-level` 2.
The program had all of the above, but not `ca8a5005`, which changes the plan of `18` and the stand-ins' arithmetic for `28`.

| On 1,000 workers of one slot | Aim | Measured |
|---|--:|--:|
| The longest step, in 30 joins and three crowds | 20 ms | At most 20 |
| A cancel among 200 long queries | 0.2 s | 0.01 |
| The coordinator's memory then | 4 GiB | 1.04 |
| Its scheduling thread then | 50% | **62%** |
| The peak hour's mix, with workers that take no time | 30 a second | 37.1 |
| Lookups | 2,000 a second | **1,361** |
| Bytes written for each slot, over those on 16 | 1.5 | **21** for `11`, **401** for `18` |
| Joins that end within 12 s, at a tenth of their time | 30 | **28**: not `25` and `28` |

At 240 × 32 the load of 576,338 files now ends, in 69 s. Only `01` and `20` ran, with steps of at most 10 ms, and crowds of 9 s. **That size misses most aims:** the mix ran at 4.7 queries a second, and lookups at 1,711.
200 long queries filled 89% of the thread, with ten steps of 20 to 50 ms. A cancel took 0.02 s, and the coordinator at most 2.2 GiB. The mix made 5,000 events a query, since a wide stage has
a slice for each of 7,680 slots however far it is stretched. That is where leases would pay.

Real workers on thin freight tables, with `5fe21e6b`, gave all 30 answers right at 16 × 1 and at 240 × 32. That took so many threads that other programs on the machine could start none.
`04`, `17` and `30` wrote three to four times as much in all at 240 × 32, where they shuffle a side that 16 workers broadcast.

## What stands in the way

- **The 62% was not profiled.** It has 6,000 events a second, of which 2,500 are heartbeats. In the last profile, at 82%, looking for a holder took 19%, cutting 11%, commits 11% and stragglers 5%.
- **A lookup** costs the coordinator 3.4 ms, with clients and stand-ins on the same twelve cores. Tokio's threads have 35% of that, planning 31%, the scheduling thread 21% and the history 13%.
  Waking threads is 13% of all. A fifth of the lookups ask for one parcel and wait for its two holders, and each step asks every waiting query again.
- **`25`** leaves the coordinator idle, also with unique computed keys in the stand-ins. Its cause is not known.
- **`11`** has a side that grows with the cluster, and is shuffled at 15 MiB a worker where 16 workers broadcast it.
- The other suites were not rehearsed, and nothing was timed against the earlier program in turn.
