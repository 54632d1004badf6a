# Narrow keys

**Decision.** Keys get a narrow form where one exists, and each step makes it for itself: a UUID is 16 bytes in a shuffle, a table and an aggregate, and a few short words are digits of
a join's key. Other texts stay views, in loops without a branch on their length. Batches between steps keep SQL's types. **The aim, half the time of the best engine, is missed by far.**

## The problem

On the open half of `warehouse` at scale 3, with stored tables and four workers of three slots, we took 1.1 times DuckDB's processor time by the geometric mean. The profile was flat.
In the join of 12 million rows to 2.7 million on a ragged text, a row cost about 200 ns:

| Scan | Write the shuffle | Send | Read | Join | Aggregate |
|---|---|---|---|---|---|
| 17 | 55 | 44 | 21 | 57 | 11 |

**How it was measured.** The workers' processor time, with programs taking turns, on a virtual EPYC whose 32 threads had a load of 20 to 440 from other work. Every answer was checked.
At a load of 30, copies of one program agreed within 2%. At 130, they differed by 15%, and every figure was half as large again. Unless they are called release builds, they were incremental, with only the row crates optimised. That adds a fixed 30%
to both sides, and so understates each gain. There was no run on a quiet machine, and none of the held-out queries.

## What each change gains

Core-seconds of `warehouse`, medians of three, in release builds at a load of 160 to 200. "After" is `c7f93dc8`, which has the first three changes below and
[windows in batches](batched-windows.md), and also other changes to the scheduler, the planner and the exchange. It has the slow comparison that is among the wrong guesses.

| Query | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | Total | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 2.76 | 2.07 | 4.77 | 2.28 | 0.56 | 2.40 | 5.09 | 2.95 | 12.97 | 0.38 | 36.2 | 2.40 |
| After | 1.64 | 1.86 | 4.26 | 1.69 | 0.52 | **2.56** | 4.19 | 2.30 | 6.89 | 0.29 | 26.2 | 1.88 |
| DuckDB 2.0 | 2.08 | 1.08 | 4.05 | 1.60 | 0.61 | 1.80 | 6.21 | 0.74 | 13.58 | 0.75 | 32.5 | 1.94 |

So the total went from 1.12 of DuckDB's to 0.81, and the geometric mean from 1.24 to 0.97. Only the first change was built by itself. The other rows give a query or a function that mostly that change explains.

| Change | Evidence |
|---|---|
| UUIDs as 16 bytes in a shuffle; ragged texts without branches; prefetching 64 rows ahead | By itself: 01 from 1.98 to 1.61, 08 from 2.18 to 1.93, and **nothing** in 03 and 06 |
| UUIDs and word codes in a table; keys and groups gathered with prefetching | Comparing a pair of integers in 04: 156 to 54 ms. 07 from 5.33 to 4.23, with the first change. |
| Waiting tasks insert a broadcast's rows | It saves no processor time, and **its gain on the clock could not be measured** at this load |
| Ranges as ranks, with word codes | 10 from 0.40 to 0.31. Boxes in two dimensions were not measured in comparable builds. |
| Prefetching tables from 64 KB | Spelling the words of 06: 179 to 98 ms |
| Prefetching in packing and in finding groups; equally long texts in a page; groups of UUIDs; the type `uuid` as a number in every step | Not measured by themselves |

## Prefetching

Nanoseconds for a gather of 16 bytes from a random place, at a load of 20:

| Table | 256 KB | 1 MB | 4 MB | 16 MB | 64 MB |
|---|---|---|---|---|---|
| Plain | 1.1 | 1.7 | 5.2 | 11.6 | 16.2 |
| 24 rows ahead | 1.2 | 1.3 | 3.7 | 6.1 | 7.5 |
| 64 rows ahead | 1.1 | 1.4 | 2.5 | 3.6 | 5.8 |

[An earlier measurement](narrow-rows.md#the-join-fewer-and-overlapping-misses), on a Xeon, found no gain for a tight loop. Here AVX2's gather also lost to plain loads at every size.

## Ranges as ranks

A table of bands has few distinct bounds, so a probe's value matters only by its rank among them. The first plan made the ranks digits of the table's key, which needs a slot for every combination: 26⁴ for
boxes with 25 bands a side. Instead a task numbers the combinations that it meets, and searches once for each. That reuses the search for every form of condition, and is given up at 32,768 combinations.
A test against a nested loop found that semi and anti joins had no positions by which to leave out a pair that two branches find.

## Wrong guesses

- **That mispredicted branches were what ragged texts cost.** Without them a hash went only from 8.2 to 6.9 ns. A core that shares its other thread runs about eight instructions a nanosecond here,
  and the loop without branches has twice as many. A hash of zero-padded vectors took 6.2 in a separate program, which did not justify changing the function.
- **That a table which fits the second cache stays there.** A column of 150 KB of codes missed on nearly every row, since each batch drives it out. Tables are now prefetched from 64 KB.
- **That comparing 64 bytes at once is free.** The first version read a cache line beyond the string, which nothing had prefetched, and took twice as long as the code that it replaced.
  Mended, it **still takes 343 ms in 06, where that code took 250**. For texts of over 32 bytes, the overlapping words of the old code should come back.
- **That the compiler would vectorise a sum over views** if all lanes were treated alike. It shuffled them instead, and took 5% of a query.
- **That `async fn` is compiled in its own crate.** The build of a broadcast table was compiled in the worker's, and so was unoptimised in every incremental build.

## Tried or estimated, and not kept

| Option | Outcome |
|---|---|
| Huge pages; a thread cache for blocks up to 512 KB | 1% and 0% of nine queries |
| Batches of 2,048 rows | 7% more, at a load of 130 |
| Ragged texts as padded words from the shuffle into the table | Not built. Estimated from the loops above at 12% of a shuffled text join. |
| Codes of words from the scan to the aggregate | Not built. Numbering words again takes about 6 ns of a row's 200. |
| A broadcast table's rows in the order of their keys | Not built. With four rows a key it would save about 12%, but only where each worker probes far more rows than it builds. |
| Dictionaries of megabytes for repeated texts, and a lookup for each entry | Not built. Estimated at 45% of `warehouse` 06, but a lookup of one row would read the whole dictionary. |

## The roofline

Cycles a row at 3.6 GHz, by `python -m benchmarks.roofline --repeats 3`, for the two release builds above. They ran at the same time, at a load of 200 to 440, which makes every figure
two to four times what a quiet machine gives. Build and probe are small differences of large numbers, and varied by more than their own size.

| | Integer key, before | After | Text key, before | After | Hardware, estimated |
|---|---|---|---|---|---|
| Scan | 118 | 84 | 135 | 127 | 3; 5 |
| Shuffle | 359 | 302 | 510 | 506 | 33; 83 |
| Build | 17 | 48 | 149 | 128 | 8; 19 |
| Probe | 108 | 26 | 221 | 96 | 6; 12 |
| Aggregate | 59 | 44 | 50 | 38 | 7 |

**No step is shown to be within four times its limit.** The scan's code did not change between the two, so its row shows the noise.

## What stands in the way

1. **The shuffle itself.** Writing, sending and reading are 60% of the join above, and DuckDB has none of them. Sending alone is 2 ns a byte, in gRPC, TLS and the kernel.
   No loop that is left is over 7%. A stored join index, which avoids the shuffle, is the next large step.
2. **LZ4 on repeated texts**, which is 13 to 18% of the queries that scan them.
3. **A broadcast is still read by one thread.** Only the hashing, inserting and comparing of a hashed table are shared among the waiting tasks. Lists of duplicates and dense tables are not.
4. **Tasks of a few milliseconds.** In TPC-H at scale 2, threads that do not compute take a fifth of the workers' time, and building and testing DataFusion's pruning predicates 3%.
