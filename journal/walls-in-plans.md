# Which plans hit a wall at full size?

## The problem

[The rehearsal](rehearsal-at-full-size.md) names a wall where a query fails, times out, or writes over 1.5 times as much for each slot as on 16 workers. Only freight had been rehearsed, and `11`, `18` and `25` were walls.
[240 machines](all-steps-on-240-machines.md) had shown others in `06`, `13`, `15` and `28`. The rehearsal's limits, its workload and its way of counting were not changed.

## Where the stand-ins pretended wrongly

| Wall | What they did | What 240 machines did | Now |
|---|---|---|---|
| `18` wrote 401 times as much | They ignored a scan's ranges of keys, and reported the bounds of a slice's first piece, whatever its filter left. | It shuffled nothing. | They test ranges, and report the bounds of the rows that pass. |
| `25` timed out, as did `06` of `keys` | They let 30% of the rows pass any filter above a scan, also the guard for a cast that can fail. Those rows then met in one bucket. | The guard passed no row. | Such filters run on the thin rows. |
| None | `rates` had as few lanes as its thin copy has rows. | | The generator's count of rows is the bound. |

They still take a join on a range to find a dozen matches where it finds one. That is why `10` of `warehouse` groups first on 1,000, and it is no fault of the plan.
They take every filter of a lookup to be rare, so TPC-DS 15 runs as one task on 16 workers, and is no yardstick.

## What changed in the product

| Query | Cause | Change |
|---|---|---|
| `11` | A shuffle was priced only by its bytes. On 240 machines a small one took 0.17 s among 27 workers, and 0.8 to 2.9 s among 233. The 105 MB that `12` broadcast made a worker wait 0.08 s, and 0.24 at most. | A shuffle costs each of its tasks 4 ms for each worker beyond 16, up to about a second. Among many queries that shrinks. A worker's further slots pay a quarter for a broadcast's bytes. |
| `11`, `12` | On many workers, reading a small table again for each chunk seemed cheaper than sending it. The join began in place, and its own reads ended that at once. | The price uses the same rule as the pivot, so such a join is not begun. |
| `13` | The width of generated text was meant to be measured, and was not. So a gigabyte of documents became two files, on two workers. | It is measured, and they become 128 files. |
| `15` | One task would have read all scans of the stuck parcel, so nothing was joined in place. | The slice with that key is told of no files, and so is [set aside](scattered-slices.md). Its rows then filter the scans. |
| `06` | `sum(a.x * b.y)` made its columns keys of the grouping. | One factor is summed below the join, and the sum is multiplied above, in 192 bits. Only decimals whose product cannot fail qualify. |

The new prices gave a star of 25 tables a chain of broadcasts, and one call of the planner then took 558,000 steps. It went through the gate of each join without looking at its fuel. It now pauses there, and the longest call takes 163,000.

## Measured

These are release builds of `f2e18eab` and `0b5f85c3`, with real workers on one overloaded machine, and 1% of the rows out of order. Both gave the same rows. Each figure is the median of three runs.

| Processor seconds | Before | After | |
|---|--:|--:|---|
| `15`, at scale 30 on eight workers of four slots | 12.9 | 3.1 | It shuffles 4 MiB, where it was 659. |
| `13`, likewise | 12.2 | 8.4 | The documents are nine files, and were one. |
| `11`, likewise | 2.2 | 2.1 | So few workers pay none of the new prices. |
| `06`, likewise | 18.6 | 18.9 | **It did not group first.** The model promises barely half, and a restart of 32 slots costs the rest. |
| `06`, at scale 16 on two workers of one slot | 7.7 | 3.1 | |

On 1,000 stand-ins of one slot, `0b5f85c3` had no wall in the plans of freight `01` to `29`. The run was stopped before `30`, which had none before. It had `--pace 0.02 --limit 90`, since the machine's load was 400 to 700,
and says nothing about stalls. Freight was not rehearsed at 240 × 32 with these changes.

| MiB written for each slot on 1,000 | Before | After | After, on 16 |
|---|--:|--:|--:|
| `11` | 15.4 | 0.1 | 0.7 |
| `12` | 9.5 | 0.2 | 3.4 |
| `15` | 791 | 0.2 | 1.1 |
| `18` | 1,654 | 4.1 | 4.1 |
| `25`, which passed 60 s and now ends in 6 | 1,339 | 845 | 845 |

## The other suites

These ran with `f2e18eab`, before all of the above, on 16 and on 1,000 stand-ins of one slot. The machine had a load of 50 to 200, so stalls are left out and timeouts prove little.

| Suite | Queries run | Walls, with the bytes for each slot over those on 16 |
|---|--:|---|
| TPC-H | 22 | `03` 427, `05` 4.7, `08` 1.9, `09` 207, `17` 817, `22` 5.8 |
| TPC-DS | The first 22 | `01` 2.1, `04` 2.5, `11` 2.0, `15`, `17` 77. `09` and `14` passed 90 s, which was not traced. |
| `music` | 30 | Fourteen, from 2.5 to 900 |
| `warehouse` | 10 | `02` 1.7, `05` 6.7, `10` |
| `wide` | 6 | `05` 6.8, `06` 9.6 |
| `keys` | 8 | `06` passed 90 s. |
| `nulls`, `clicks`, `groups` | All | None |

They were not rehearsed again, nor ever at 240 × 32.

## What stands in the way

**A side that grows with the data is 62 times as large on 1,000 workers.** It passes the broadcast limit, as a table and as a filter, and the large side is shuffled. TPC-H 9 keeps 113 million parts, whose keys are 900 MB,
and writes 4.2 GiB for each slot. Only `08`, `09` and `17` of TPC-H were traced, but most of the others show the same change from a broadcast to a shuffle or lose a filter. None of these was built:

| Option | Would serve |
|---|---|
| A Bloom filter that is built once and sent as bits | Filters of up to about six times as many keys, such as that of TPC-H 9 |
| Remove repeated keys before a side becomes a filter | TPC-H 17, whose 90 million rows have 2.5 million keys, and are refused for their number |
| Sort the smaller side, and send each range to the tasks that scan those keys | Freight `28` and `29`, which shuffle an ordered table whole because the other side has lost its order |

- **`28`** cannot shrink much more before its shuffle. Its top-N leaves 3.8 of 8.6 billion rows, since a task sees most customers only once.
- **`25`** has a computed key, for which files have no bounds. Each task would have to be told of all files of the claims. Its guard also scans the shipments a second time, which took 4.7 of its 14 s.
- **`21`** takes the least of a sum over three tables, which `aggregate_early` cannot divide. Its triangles grow faster than its rows.
