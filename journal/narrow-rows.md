# Narrow rows

## The problem

A shuffled row cost 244 cycles with an integer key and 471 with a text, where the hardware needs about 50. On its way it was flattened,
concatenated, gathered, packed, unpacked, concatenated, packed again, hashed with SipHash as part of its frame's note, unpacked and copied.
In a join on a text key, comparing keys took 18% of all samples, because each comparison waited for two cache misses in turn.

**How it was measured.** Stored tables at scale 5, four workers of three slots, on a Xeon at 2.1 GHz whose 32 threads had a load of 30 to 60
from other work. Builds were incremental, with the row crates optimised, for plain x86-64. Figures are the workers' processor time, the best
of two unless it says otherwise. The same program drifted by 10 to 15% within minutes, so a smaller difference shows nothing.
Answers were compared between the builds.

## The exchange: pack once

The writer narrows each batch while it is in the cache: numbers to 32 or 64 bits, up to 256 words to codes. It gathers those in bucket order
straight into bit-packed form. Memory, disk and the wire share that form, so a holder only copies bytes, and the reader writes each value once.

| By itself: "Pack shuffled rows once, and send them as they lie" | Before | After |
|---|---|---|
| Cycles a shuffled row, integer key | 178 | 118 |
| The same, text key | 340 | 241 |
| Suite `keys`, core-seconds | 33.3 | 30.3 |
| Suite `nulls` | 24.1 | 19.0 |

- **A dictionary belongs to one run**, and travels with each stretch of it. So codes of different files or attempts never meet. A bucket is
  chosen from the values, before any packing.
- **Short stretches are packed anew as one**, when their headers and dictionaries would take over a byte a value. That is for large clusters,
  and was not measured on one.
- **A string's start is its distance from an even spacing.** Lengths would take a byte less, but finding a stretch would need a sum or an index.
- **Wide decimals first fell back to plain arrays.** Nine such values then cost a long run 16 bytes a row, and the test of bytes sent failed.
  They are now two packed halves.
- **The cost.** Numbers used to share a least value in groups of 64, and now share one for a run. Ordered rows without a key pack less well.
  A page of a result or a sort is copied once more.

## The join: fewer and overlapping misses

A random load from a table, in a tight loop, in nanoseconds:

| Table | 1 MB | 4 MB | 16 MB | 64 MB |
|---|---|---|---|---|
| Plain | 1.5 | 4.0 | 5.0 | 11.2 |
| Prefetched 32 ahead | 1.6 | 3.3 | 5.9 | 9.8 |
| Huge pages | 1.3 | 3.7 | 4.4 | 7.7 |

So a miss costs at least 8 to 20 cycles here, however it is arranged. A probe on an integer with two payloads has three, and one on a text five.
Prefetching helps only a loop that is too long for the processor to look ahead in. Smaller tables help every loop.

| Change | By itself |
|---|---|
| Text keys: gather the views, prefetch their bytes, compare by words | 2.6 to 0.85 core-seconds of `keys`, by perf |
| Payloads as codes and narrow numbers, switched on in one program, single runs | `keys` 28.9 to 25.9, `nulls` 19.2 to 17.7: **within the drift**. A word and a decimal take 5 bytes, not 32. |
| Inserts with a rolling prefetch | 0.8 to 0.44 core-seconds of `keys`, 1.1 to 0.75 of `nulls`, by perf |
| Lookups in rounds, with no branch on an overflow | 1.5 to 0.96 of `keys`. No gain in `nulls`, whose large tables were ranked. |
| No thin bitmap beyond the cache | Indexing 3 million keys by rank took 35 ns a row. The gain was not measured by itself. |
| Leaving NULL keys out of a lookup; a cheaper hash of text | Not measured by themselves. XXH3 and its loop were 6% of `keys`. |

## The roofline

Cycles a row, by the method of [peers.md](peers.md#cycles-a-row), in turns. "After" is "Keep a join's table narrow, and overlap its cache misses",
which lacks the last two changes above. "Before" is a release build.

| | Integer key, before | After | Text key, before | After |
|---|---|---|---|---|
| Shuffle | 174 | 104 | 351 | 222 |
| A built row: its scan, shuffle and build | 308 | 230 | 556 | 402 |
| The whole join, for each probing row | 362 | 251 | 826 | 529 |

**The aim of 150 is met only for the integer key, and the goal of 75 for neither.** The profile is now flat. Packing is 11% of the integer join,
and the lookup, the counting sort, unpacking and copies about 6% each. A text pays for its bytes: gRPC, HTTP/2, TLS and the kernel copy each about eight times.

## Wrong guesses, and what was not built

- **That the query profile cost 10%.** The meter and the hot keys together are 1.2 to 1.9% of the samples. That is still over the 1% allowed.
- **That the allocator hands out cold buffers.** `tcache_max:262144`, `narenas:32` and `thp:always` each changed less than the drift.
- **A key is still hashed twice**, by its writer and by its join. Sending four bytes of the hash was estimated to cost as much as hashing again.
- **Batches between steps still have SQL's types**, because DataFusion's expressions need them. Codes are made again from views, which are equal
  for equal codes, so most rows need no look at their bytes. The exchange and the table share that numbering, but not one layout.
- **That a runtime filter should be made from its join's table**, rather than fetch the keys again. It was built in "Make a runtime filter from the
  table that holds its keys", and removed at once. With lower costs in the planner, TPC-H 4 and 21 took half the processor time, at a load of 150.
  But the planner now counts the decoding that a filter saves, which should give them their filters anyway. And a filter that is fetched is built beside the
  table, on a slot that would wait, while this one comes after it. The two were not timed against each other.
- **A broadcast table is built by one thread**, while its worker's other slots wait. That was over half of the main stage of TPC-H 3 and of
  `nulls/02`, and is the largest loss left in the join.

## What it cost

A run for the disk became one allocation of up to 16 MiB, which grows by doubling. In the independent check's `spills` with seed 59104, workers of 256 MiB
restarted 62 tasks for memory, where the earlier program restarted one, and five queries failed with 53200. [Runs now grow in pieces](bugs/a-long-run-in-one-allocation.md).
