# Vector loops in the scan, the join and the aggregate

**Decision.** A few loops are written for AVX2, in `runtime/src/simd`, and others are shaped so that the compiler vectorises them. That saves
1 to 15% of a suite's processor time. **It is far from the aim** of 0.9 of [the faster peer](speed-after-narrow-rows.md).

## The problem

Scans were about half of TPC-H, at 10 ns a row of `lineitem`. Beyond that the profile was flat. By caller, in percent of a suite's samples:

| Suite | Largest shares |
|---|---|
| TPC-H | Unpacking differences 5.7, reading files 4.7, sums 3.7, runtime filters 4.4, finding groups 3.1 |
| freight | Gathering 6.8, listing pairs 3.7, numbering words 3.7, lookups 3.7, finding groups 2.9 |
| `groups`, `clicks` | Finding groups 8.5 and 10; comparing keys 9.3 in `clicks` |
| `keys` | `split_part` 7, hashing texts 5.2, reading files 4.1, reading integers 3.4 |

## What it gains

Processor time of all nodes, on four workers of three slots, with stored tables: TPC-H and freight at scale 10, the others at 5. Both programs were incremental
builds for x86-64-v3, with the row crates fully optimised, and took turns at each query. Their answers agreed. **The machine's 32 threads had a load of 130 to 260.** One
program's total differed by up to 14% between the two rounds, so a difference below a tenth shows little. The clock, the peers and the roofline were not measured again.
The later program also has some changes of the planner, such as choosing late columns again.

| Seconds, before to after | One run | Median of three |
|---|---|---|
| TPC-H | 47.0 to 43.7 | 49.7 to 42.7 |
| freight | 55.9 to 47.7 | 56.6 to 48.6 |
| `keys` | 31.7 to 28.0 | 33.9 to 30.4 |
| `nulls` | 20.6 to 18.4 | 18.1 to 17.5 |
| `groups` | 25.2 to 23.3 | 27.1 to 25.4 |
| `clicks` | 13.0 to 11.6 | 12.5 to 12.0 |
| `wide` | | 10.8 to 10.6 |

**No change was built by itself.** Each row below gives a query that mostly those changes explain, in milliseconds.

| Change | Query | One run | Median of three |
|---|---|---|---|
| Decimals in 64 bits through a whole expression; sums in lanes | TPC-H 1 | 6,196 to 4,958 | 8,339 to 5,250 |
| Counts in lanes, a shorter loop for words, gathers without checks | freight 21 | 5,085 to 3,490 | 5,344 to 3,768 |
| Gathers, and selecting pairs | freight 12 | 3,305 to 2,570 | 3,374 to 2,526 |
| A folded bitmap before the Bloom filter of integers | TPC-H 5 | 1,949 to 1,438 | 2,707 to 1,901 |
| Unpacking codes and differences; verdicts as a bitmap | TPC-H 6 | 758 to 683 | 892 to 773 |
| `split_part` by a mask of 32 bytes; reading plain digits | `keys` 06 | 6,600 to 4,502 | 6,447 to 4,711 |
| Comparing groups' texts with their bytes fetched ahead | `clicks` 03 | 4,832 to 4,201 | 4,622 to 4,174 |
| Finding groups in buckets of eight, without a branch: **no gain was shown** | TPC-H 18 | 5,124 to 6,064 | 5,180 to 4,793 |

## Wrong guesses

- **That fewer instructions would be enough.** They predicted a quarter. But in TPC-H 1, the loop that narrows decimals spends half of its time on its loads.
  A batch of 8,192 rows with seven columns of 16 bytes is about a megabyte. Smaller batches for wide rows were not tried.
- **That decoding was the scan's cost.** A third of TPC-H 6 is now the kernel's copy and the checksum, which the peers do not pay for pages that they hold.
- [Lanes were tried before](many-groups.md#what-did-not-work-and-what-is-left), and lost. These keep a group's count in the low bits of its sum, and check the range in a vector loop.
  They were not timed apart from the other changes.

## What it costs

A runtime filter of scattered integers takes 2 to 4 more bytes a key, and at least 32 KiB more. `dialect` now depends on `runtime`, so a change there rebuilds more.
Gather instructions are slow on Intel processors that have the microcode against Downfall, which was not measured.

## What is left

1. A cache of verified pages: reading and checksums are 2 to 10% of a suite.
2. Aggregates of many groups move and clear their vectors as they grow: 23% of TPC-H 18. A final aggregate could be sized from its input, or take it a few buckets at a time.
3. One thread still builds a broadcast's table or filter. Reading it in parts would be simple, but the index would have to be built in parts too.
4. Keys are still hashed twice, and codes and narrow decimals still do not pass between steps.
