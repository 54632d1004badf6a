# Decoding by blocks, and join codes of 32 bits

**Decision.** Several loops of the scan, the join and the shuffle were shortened. That saves about 4% of the processor time of nine joins.
**It is far from the aim** of 0.9 of [the faster peer](speed-after-joins-in-place.md).

## The problem

After [the vector loops](vector-loops.md), no function has over 7% of TPC-H or freight. These are percent of the workers' samples by caller, for a release build at scale 3:

| | TPC-H | freight |
|---|---|---|
| Reading and verifying stored files | 7.8 | 1.9 |
| Decoding differences | 5.7 | 2.0 |
| Network and control threads | 11.1 | 11.0 |
| The allocator, whoever calls it | 7.9 | 8.1 |
| Zeroing buffers, whoever calls it | 3.1 | 3.6 |
| The shuffle's counting sort | 1.2 | 2.6 |

In joins on texts, the network threads take 18 to 29%. Each byte is copied for the frame, for Protobuf, for TLS and for the kernel.

## What each change gains

The machine was a shared Xeon at 2.1 GHz with no cycle counter, and its 32 threads had a load of about 30 to 50. Builds were incremental, with the row crates
optimised and `dialect` not. They took turns on four workers of three slots, and their answers agreed. **No change was built by itself**, so each row gives
the `perf` samples of the functions that the change touched.

| Change | Queries, and all their samples before | Before | After |
|---|---|---|---|
| No zeroing of decoded values or of join codes | freight 01, 03, 09, 19, 20: 34,914 | 1,536 | 409 |
| A vectorised range of keys that have NULLs | the same | 468 | 177 |
| Dense tables take codes of 32 bits: inserts | the same | 517 | 446 |
| Differences by whole blocks, and only summed when skipped | TPC-H 3, 5, 8, 17: 49,776 | 3,759 | 3,391 |
| A sketch takes the keys around NULLs in one call | `nulls` 01, 04: 59,343 | 2,105 | 1,135 |
| A prefetch before each store of the counting sort | the same | 2,255 | 1,977 |
| A batch within one span of a task's own keys is kept whole | TPC-H 1, 18: 54,808 | 1,423 | 203 |
| Nearly complete stretches are copied in blocks | the same | 947 | 723 |

The first four together took the five freight joins from 1,733 to 1,646 ms, and the four of TPC-H from 2,466 to 2,379 (medians of eight).
That build also spreads values around NULLs by vectors and reads their levels by words. **Neither showed a gain by itself.**

The build with the last four also had changes of the planner and the scheduler, so its totals credit nothing. TPC-H 18 went from 3,391 to 3,132 ms,
TPC-H 1 from 1,624 to 1,656, `nulls` 01 from 1,819 to 1,866, and `nulls` 04 from 3,485 to 4,335.

## Whole suites, and cycles a row

Release builds from before these changes and of `6e3fa1f8`, which has others' changes too, took turns at scale 3 (best of two). The later took 0.92 of the processor time
on TPC-H, 0.96 on freight and 0.90 on `nulls`. `nulls` 04 took 0.87, so its rise above did not recur. `benchmarks.roofline --scale 2 --repeats 5` gave these
for the later build. The probe's figures are within their noise, and the earlier tables are of other scales or processors.

| Cycles a row | Scan | Shuffle | Build | Probe | Aggregate | Many groups |
|---|---|---|---|---|---|---|
| Integer key | 24 (22 to 25) | 87 (82 to 95) | 48 (19 to 74) | 4 (-6 to 46) | 17 (14 to 21) | 223 (193 to 241) |
| Text key | 39 (34 to 47) | 167 (157 to 231) | 66 (21 to 77) | 35 (-26 to 164) | 17 (14 to 23) | 391 (380 to 549) |

## Reads after a scattered update

Processor milliseconds for three million rows as loaded, and with one in a hundred updated (medians of nine). The aim is a ratio of 1.2, and the filter still misses it.
The two builds did not take turns, so only the ratios compare.

| | Before | After |
|---|---|---|
| Two aggregates | 65 and 72: 1.11 | 55 and 58: 1.06 |
| A grouping | 100 and 108: 1.08 | 78 and 84: 1.07 |
| A count under a filter | 35 and 47: 1.35 | 31 and 44: **1.43** |

Decoding deleted rows and masking them afterwards was reviewed, and neither measured nor adopted. It would show deleted values to the column's conversions and rules, which can fail.

## Wrong guesses

- **That zeroing was pure waste.** Part of its time moved to the decoders, which now meet the cold buffer first.
- **That the prefetch would make the sort three times as fast.** Alone, on 100,000 even keys, it went from 7.4 to 2.6 ns a row. With half of the rows on one key it went from 4.1 to 4.0.
- **That a fixed order of turns is fair.** With the new build always second, the first four changes measured 1.03 of the old time on TPC-H and 1.04 on freight, also in queries that they hardly touch.
  The figures above alternate the order.
- **That the allocator's options would recover its share.** On parts of four suites, `tcache_max:524288` gave 0.98 to 1.02 and `thp:always` 0.91 to 0.99. Huge pages stay off, because they were [erratic before](allocator.md) and were not tried near a memory budget.

## What it costs, and what is left

There is more `unsafe` code: two AVX2 loops, and a buffer that decoders fill without zeroing it.

1. One thread builds a broadcast's table. In TPC-H 3 the slots spend 26 ms of the main stage's 44 in that join.
2. Verified and decompressed pages are not cached, which costs about a tenth of TPC-H.
3. A hashed output costs about 160 µs an attempt even with a few hundred rows.
4. Keys are still hashed twice, and dictionary codes still do not pass between steps.
