# A crowd on thousands of slots

## The problem

At 240 × 32, [the rehearsal](rehearsal-at-full-size.md) ran the peak hour's mix at 4.7 queries a second, against an aim of 30. 200 long queries filled 89% of the scheduling thread, and 65% at 1,000 × 1, against 50%.
We blamed the slice that a wide stage has for each slot, and expected to need [leases](a-scheduling-thread-with-room.md).

Each figure is one run on stand-ins, on twelve cores of a machine that had three to six times as much work as cores. Programs with changes had the coordinator's main crates at `opt-level` 2, and were no releases.

## What the profiles showed

| Where | Share | Why |
|---|---|---|
| Naming a task's files, on other threads | 57% of the coordinator in the mix, where the scheduling thread had 15% | Each file took three locks and was looked up twice. A build table's filters were tested on every file, and ruled none out. |
| Looking for room, at 1,000 × 1 | 72% of the thread among 200 long queries | Some worker always has a place for another user, so each query searched and balanced its holders again and again. |
| Running attempts' counts and usage, at 240 × 32 | 24% of the thread then | Each heartbeat told of all its worker's attempts. |
| `malloc` and `free` in the stand-ins | Over 45% of their time | They lacked the real allocator. |

**The largest cause was in none of the profiles: the large tables were not striped.** A load was striped only up to 65,536 slices, and `shipments` had 238,077.
So its files lay on random disks, and on a real cluster of this size a join in place would read its partners over the network.
We found that only because longer slices made `01` give up its join in place: a slice of 240 scattered files has more spans of keys than a task is told of.

## The changes

| | |
|---|---|
| **A load keeps its stripes** by writing up to 16 times larger files | Beyond that, or beyond about 16,000 slots, it is still not striped. |
| **Narrow stages** | Beyond a slice for each slot, the stretch leaves slots out, down to one of each worker. It leaves no more free than queries of at least equal length could fill, so a lone long query keeps all. A slice takes at most 12 s. Shuffles and relays have fewer slices in a crowd too. |
| **Pauses** | Among eight queries on 128 slots or more, a query waits 4 ms between two searches for each long one ahead of it. It also balances and sweeps less often. |
| **Heartbeats take turns** | Beyond 64 workers each tells of about six attempts. A worker with fewer tells of all, as before. |
| **Files are named together** | One lock serves a task. Where a sample shows that bounds rule nothing out, the other files are not tested. |
| **The stretch follows the thread's own time** | An attempt cost over twice the 45 µs that the rate of 4,000 assumes. Ranks are also kept for 10 ms in a crowd. |

Leases, and one attempt on several slots, were not built. Both change the ledger, recovery and pivots, and neither lessens the work for each file.

A build took 6 to 15 minutes, so the changes were measured in three batches, and **none by itself:**

| At 240 × 32 | Load | The mix, a second | Events a query | 200 long queries |
|---|--:|--:|--:|--:|
| Before, as measured earlier | 69 s | 4.7 | 5,000 | 89% |
| Narrow stages, heartbeats, naming, the allocator, pauses for long queries only | 80 s | 5.5 | 2,350 | 74% |
| Stripes, at most 48 runs of rows in a slice that is joined in place, pauses for all but lookups | 27 s | 23.9 | 780 | 80% |
| The thread's own time, kept ranks, and others' changes to lookups and ranking | 30 s | 27.5 | 650 | 73% |

The mix ran for 15, 20 and 30 s in the last three rows. Its start and end weigh less in a longer run, so the last gain is partly that.

In the timed simulator, on 64 × 32 slots with 12 queries arriving a second, the p99 slowdown was 2.7 before and 2.6 after, and a lone join took 332 and 340 ms. That is one seed of 155 queries, and includes the change to ranking.
The simulator does not tell the scheduler of its own time, and that run started as many attempts as before. So it says nothing of what narrow stages cost. No real workers have run them at this size.

## The figures

| | Aim | 240 × 32 | 1,000 × 1 |
|---|--:|--:|--:|
| The longest step among 200 long queries | 20 ms | **11 steps of 20 to 50 ms** | **2 steps of 20 to 30 ms** |
| The longest step in the mix | 20 ms | **2 steps of 20 to 30 ms** | At most 20 |
| A cancel | 0.2 s | 0.01 | 0.02 |
| The coordinator's memory with 200 queries | 4 GiB | 1.01 | 1.00 |
| Its scheduling thread then | 50% | **73%** | **70%** |
| The mix, a second | 30 | **27.5** | **16.2** |
| Lookups a second | 2,000 | 2,264 | Not run here |

**At 1,000 × 1 no gain is shown, and a loss is not ruled out.** A release without these changes had 34.6 queries a second, 65% and no step over 20 ms. It made 490 events a query, against 600 now.
The builds differ, later changes to plans are in only one, and the machine's other work moves these figures severalfold: a first run of this program, on an overloaded machine, had 7.9 a second, 56% and 17 long steps.
The two were not timed in turn as releases, which is the first thing to do. If it is a loss, suspect the pauses, and the stretch that follows the thread's time.

Single queries, their bytes and the other suites were not rehearsed with these changes.

Two earlier walls stay away. One small file with wide bounds shuffles nothing in a join in place. A join without skew on 32 × 32 real slots is not split, and held another query up for 0.7 s in a release without
these changes. With them and unoptimised workers that was 1.1 s, and 16.9 s on overloaded cores, where the join also passed its timeout of 10 s.

## What stands in the way

- **200 long queries at 240 × 32** start only about 2,200 attempts a second, and commits are 5% of the thread. Longer slices can gain little more. Looking for room has 52%, stragglers 9%, usage and counts 14%, and the order of turns 5%.
  All of those walk a worker's tasks or a query's attempts. A worker may have 98 tasks of dozens of queries, of which 32 run. Sending it fewer, or keeping its tasks by rank, is the next thing to try.
- **At 1,000 × 1** (in that first run) looking for room still had 68% of the thread, and balancing 10%, much as before. So the pauses do less there than their unit test suggests. Why was not found.
- **The long steps** were not traced. A tick still reviews all queries and all full workers in one step.
- **The mix** fills 85% of the thread. Cutting has 16% of that, finding the slices' holders 12%, commits 18% and dispatch 11%. Cutting still visits each file, and could take a stripe from the tree as a whole.
- **A lookup beside 200 long queries** typically took 205 ms on stand-ins, and the slowest 8.7 s. Before, it was 68 ms and 1.7 s. A stand-in never takes a slot from a running task, so longer slices should cost that, and real workers should not.
  That was not checked on real workers. In the simulator, whose workers give way, 99% of the lookups among 32 clients that never pause took under 35 ms.

## Releases in turn at 1,000 × 1

Two releases then ran the crowds one after the other, once each, for 18 s on twelve cores while tests filled the others. That shows no loss from these changes, and is too noisy to show a gain.

| | The mix, a second | Lookups a second | The thread among 200 long queries | The longest step |
|---|--:|--:|--:|--:|
| `0b5f85c3`, without them | 22.3 | 1,567 | 81% | 20 ms |
| With them | 29.8 | 2,679 | 70% | 30 ms |
