# Where the processor time went

We were level with DuckDB, but no faster than our own baseline on TPC-H: 28.9 s against 27.9 at
scale 30. So we profiled whole suites, and took the costs in order of size.

Unless a figure says otherwise it is the processor time of all of a cluster's processes: four workers
of two slots, scale 10, old and new in turns, one run each, on a machine with a load of 50 to 170.
Repeats of one query differed by up to a third there. The new side was built with less optimization
than the old, which is against it. [The benchmarks](earlier-benchmarks.md) have the clean times.

```
perf record -F 999 -p PIDS      # while each query of a suite runs once under EXPLAIN ANALYZE
```

| Share of samples, before | TPC-H | Freight |
|---|---|---|
| Snappy | 23% | 7% |
| Finding a row's group | 7% | 6% |
| `memmove` and `memset` | 8% | 7% |
| Decoding dictionary pages | 4% | 1% |
| Encryption | 0.8% | 1.3% |
| One query's sort and window | | 13% |

**The first wrong guess was TLS**, which had come since the baseline and was the obvious suspect.

## Decoding Parquet

The library's decoder yields only finished arrays: it zeroes a buffer, looks up every code, and widens
every decimal to 16 bytes, and then a filter throws most of that away. It can keep a dictionary only
for strings.

`scan/flat.rs` (7e71d54) takes the library's pages and decodes flat, plain or dictionary columns
itself. Values stay as codes or narrow integers until they have survived. A filter of one column is
asked once about the dictionary, and rows look its verdict up. Every other column is still the
library's. TPC-H 19 went from 3.0 to 1.5 s, 6 from 1.7 to 1.0, and 12 from 2.9 to 1.9.

**Snappy** is slow on these files because a number becomes two elements of a few bytes. Microseconds
for one page, best of 150, from a scratch program that was not kept:

| | `l_partkey` | `l_orderkey`, sorted | `o_comment` |
|---|---|---|---|
| The `snap` crate | 777 | 483 | 4,865 |
| No branch on an element's kind | 699 | 356 | **3,061** |
| The same, with each byte's step computed ahead | 659 | 355 | 3,112 |
| A literal and a copy from one load | **496** | **276** | 8,760 |

No loop wins on both, so the column's type chooses. Fewer instructions, and prefetching the output,
changed nothing. Computing the steps of whole pairs ahead gave between 18% less and 6% more even with
AVX2. Snappy is still a fifth of TPC-H, and is the largest cost left. We did not keep decompressed
pages: that would flatter a benchmark that repeats its queries, and do little for 80 TB.

## Grouping

DataFusion hashes and compares every key, and waits for memory at each row of a large table. Most keys
are a few integers or short lists of strings, so `aggregate.rs` (90289ac) makes each column a digit,
and the key one word. Close words index an array, and others a table that is fetched ahead. The keys
themselves are never stored: they are read back out of the words.

The choice was between replacing DataFusion's aggregate and standing in front of it. To replace it means
a second implementation of spilling, for every type. Ours instead hands its states over, even halfway,
when the keys outgrow 63 bits or memory is refused. The accumulators are DataFusion's in both, so the
results have the same bits. TPC-H 18 went from 10.1 to 6.8 s, and freight 24 from 3.3 to 1.7.

Grouping sets were each computed from every row. Now only the finest is, and each other from the
smallest that includes it. On TPC-DS at scale 1, medians of three, a `ROLLUP` of three small keys of
`store_sales` went from 897 to 269 ms, and one of three large keys from 2,588 to 2,097. Where the finest
set has a group for nearly every row it is a loss: 280 to 342 ms for four strings of `customer`, and 383
to 438 for two unrelated sets.

The tests of this found that DataFusion fails when it must spill grouping sets in a single step, so
they are now always aggregated in two.

## The first few of each group

Freight 28 sorted ten million rows to keep three for each customer, a third of them in one task. A
*shortlist* (751f0cc) now drops, before the exchange and again after it, every row that already has
enough better ones. We considered a heap of whole rows, which drops more. But it must hold and spill
rows, where a shortlist holds only the beginnings of keys, and may forget them at any time.

What is left is sorted in memory as integers made of the bytes in which the keys differ, and ranks are
counted without DataFusion's state for each partition. The query went from 9.6 to 4.4 s of processor
time, and from 3.7 to 1.5 s on the clock.

## Expressions

`kernels.rs` computes decimals in 64 bits and checks once a batch (9468457). It also searches for the
pieces of a `LIKE` without a regular expression, and for one column in another with `memmem`: freight
13 went from 2.9 to 0.5 s. The first `LIKE` was slower than Arrow's. It compared each row with an empty
prefix, and `memcmp` with an empty slice's dangling pointer took 37% of TPC-H 13.

## In all

Medians of three, before the first of these commits and after the last. The later side also has the
packed exchange and the planner's changes of the same hours, and we did not take them apart.

| Processor time | Before | After | Least gain |
|---|---|---|---|
| TPC-H | 69.6 s | 48.0 s | 21: 5.5 to 5.3 s |
| Freight | 57.2 s | 41.6 s | 7 and 12: none |

TPC-DS at scale 1, in one run with the first four commits, went only from 46.2 to 42.4 s.

## What was there already

Chains of broadcast joins are one stage, a partitioning is reused, aggregates are partial before the
exchange, small outputs stay in memory, and footers are cached. Each shows in `EXPLAIN ANALYZE` or has
its own file here.

## Not done

- **Aggregating before a join.** Freight 6 and 21 make 150 million pairs only to count them. It needs
  the planner to weigh it, under estimates that may be lies.
- **Building a broadcast table on more than one core.** A worker's other slots wait for it.
- **Running totals and `lag`** still go through DataFusion's operator, a row at a time.
- **Link-time optimization** was not tried: the tests must build from nothing in a few minutes.
- A `WITH` query that is only a join, read under different filters, is computed again for each.
