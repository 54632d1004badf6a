# How a shuffle's rows reach their readers

## The problem

A join on keys in no order took 8.7 s on 16 machines and 49.8 s on 999, where plain TCP would have moved its bytes in 7. Every task called every holder:
2.8 million calls of 75 KB. The rule for two levels priced a call at 64 KiB, and declined. With 32 slots a worker it would be 32 times as many calls, and the
relays' own slices named 31 million blocks, which took the planner 3 s.

## The design

Relays stay what [they were](many-workers.md#relays): stages that the plan does not see. Three things are new.

- **Levels.** An input passes any of a pack, a row of the grid and a fetch. One function cuts them all, from *parcels* of buckets.
- **Homes.** A fetch is of use only if its readers run where it did. So each slice has a home, and waits for its own inputs only. There is no barrier between levels.
- **A bypass.** A stage keeps the blocks that it would have read without relays. A full disk drops the relays, and the journal records it.

| Option | |
|---|---|
| Packs that merge a holder's rows | A pass over all rows, and twice the room. Not built. |
| Name each output in each relay's slice | 7 million blocks on 240 workers of 32 slots. It is kept for small inputs, where it saves a stage. |
| Sort an exchange's positions by holder when it seals | Positions are in places, copiers and planned blocks. Not built. |
| **Packs that share their members' runs** | A task for each holder, of no rows. A holder is then a range of positions. |
| A fetch that keeps the frames as they arrive | A slice would read 40 bytes from each of 50,000 pieces. Not built. |
| **A fetch that partitions again** | It is the second pass of a radix join, so tables become small. |

## The routes, measured

`python -m benchmarks.routes`, with release builds on one quiet machine of 32 cores. The figures are milliseconds of all workers' processors for a million
rows, and then seconds. Each is the median of three runs, which differ by up to a quarter. Bytes on loopback are nearly free, which flatters the grid.
A pair's bytes are the mean of the join's two sides, unpacked.

| Workers × slots | A pair has | Before | `direct` | `fetch` | `grid` |
|---|--:|--:|--:|--:|--:|
| 4 × 8 | 80 MB | 130, 0.63 | **124, 0.59** | 145, 0.69 | 151, 0.74 |
| 16 × 1 | 1.2 MB | 113, 0.22 | **90, 0.20** | 103, 0.23 | 109, 0.23 |
| 32 × 8 | 1 MB | 250, 0.86 | 224, 0.78 | **163, 0.58** | 228, 0.81 |
| 32 × 1 | 0.6 MB | 145, 0.39 | 136, 0.35 | **131, 0.37** | 173, 0.44 |
| 96 × 1 | 0.6 MB | 199, 3.75 | 215, 4.18 | **198, 3.78** | 223, 4.27 |
| 96 × 1 | 42 kB | 239, 0.36 | 174, 0.27 | 220, 0.32 | **204, 0.32** |
| 240 × 1 | 83 kB | 351, 5.53 | 365, 5.66 | 329, 5.15 | **239, 3.75** |

Bold is the route that is now chosen. The choice was changed after this run, and not timed again: the grid had been taken below a MiB, and lost 13 to 17% at 0.6 MB.
It is now taken below half a MiB. The smallest case on 96 is within the noise. A fetch's pass costs about 20 ms for a million rows.

## On uneven machines

`cargo run --release --example shuffles` in the timed simulator, on 240 machines of one slot, where a pair has 1.3 MB. These are the seconds of two seeds, from
before the last changes to placement. It charges a fetch's pass at a third of the join, where a seventh was measured.

| Route | A call costs 0.2 ms | 1.2 ms, and rows are cheap |
|---|---|---|
| `direct`, two waves | 15.4, 19.3 | 5.3, 7.1 |
| `direct`, one wave | 16.9, 20.4 | 5.1, 5.1 |
| `fetch` | 23.1, 23.4 | 5.9, 7.8 |
| `grid` | 23.0, 25.6 | 4.5, 5.9 |

A fetch fixes each worker's share in advance, and with one slot it saves few calls. So a shuffle stays direct if one wave of slices has a MiB for each call.
It is then cut into two waves, because one repeated 2.3% of a skewed join's work in races. Its calls may then move only half a MiB.

## On 240 machines

Commit `c7f93dc8` on one-core machines, one run each, with every answer right. The join is `03` on keys in no order, whose limit is 3.5 to 3.9 s directly and 5.8 s by the grid.

| Route | Seconds | Processor seconds of all workers | Work repeated |
|---|--:|--:|--:|
| `auto`, which fetched, on cold connections | 19.8 | 1,528 | 2.0% |
| `direct` | 15.7 | 1,587 | 0.9% |
| `fetch` | 15.3 | 1,360 | 2.0% |
| `grid` | 14.2 | 1,381 | 1.6% |

No holder was called slow, and there was no detour. The three routes tie, and the fetches mostly waited: 90% of workers had made their packs after 0.15 s, and the last after 7 s.
By reading, a stage with a long backlog had one more place on each worker than a stage at its end, so later relays kept the last packs out. A worker's later fetches also waited behind the one that lacked a pack.
All relays now have the same places, and a fetch that is ready goes first. [A second run](packs-and-holders-on-separate-machines.md) still had a late pack. The two stages that filter a hot bucket by key are not relays and have no such place.

## What went wrong

- **Taking a late home's slices.** At 2 ns of work for a byte, idle workers took local slices, 13% more bytes were sent, and the join took 24.6 s against 23.1. The bound is now 4 ns.
- **Packs that left home.** A holder that had lost one race was shunned, so its pack was copied whole to a neighbour. Packs now stay, and are launched before all other relays.
- **False alarms.** A fetch reads from few holders at a time, so an ordinary slow one stood out. A holder that sends half of the mean is now never called slow, where it took 2.5 times the
  mean. In the skewed join that took the outputs made again from 10 and 14 to none, and a holder that serves at 3% cost 1.24 to 1.27 as before. A relay's wait is not charged while the slots are busy.
- **Two rules for one choice.** The slicer cut two waves for a direct read, and the relays then found them too many and fetched as well. The rule now lies in one place.

## What stands in the way

| Aim | Reached | Why |
|---|---|---|
| 4W√W calls, or one for each MiB | Yes in the planner's tests, but one for half a MiB near the thresholds | The tables above. Up to 16 workers there are no relays. |
| A worker's processor time on 240, over that on 16: 1.25 | 2.6 on one machine, from 3.1 | Half of the cores idle on 16, and 240 share them, so this is no fair pair. It was not profiled. |
| Twice the network's limit | 2.5 to 5 times, on 240 machines | The scans take 3 s before anything is sent, and the last packs were late. The join with late skew took 4.1 times its limit, and spilled. |
| 1% of work repeated | 0.8 to 2.0% on 240 machines | Races of the last slices. With costly calls, one to five of its 240 machines were still called slow. |
| A loss at 75%: 1.15 | 1.19 by `fetch` on 240, and 1.3 by `direct` on 64, in the simulator | The lost worker's scans, packs and fetch are made again one after another. |
| At most 3√W peers, in a skewed join on 128 workers | 64 to 69 at most and about 33 in the median, from 127 | The machine was overloaded, and over 200 races went to other rows and columns. They now stay in their team, which was not measured. The stages of hot buckets have no homes. |
| Sending during the scans | Not built | A fetch overlaps only the joins of earlier parcels. Ranges are dealt from sealed sizes and hot buckets. |
| Filters built once | Not built | A Bloom filter with its folded bitmap is no smaller than its packed keys, and an exact bitmap does not divide by hash. "Build a runtime filter in parts, on all the slots that wait for it" is a start that has never run, and the next commit removes it. |
