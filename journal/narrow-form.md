# One narrow form from the page to the aggregate

**Decision.** Dictionary codes and short decimals stay as the file has them through scans, joins and projections, up to an aggregate. Scans select rows by masks, and a join in place
streams keys that ascend. The five freight joins take 12% less time on one machine, nearly all of it in two of them. **The `warehouse` joins gained nothing that shows, and half the time of the best engine is still far off.**

## The problem

On 240 machines the five joins needed 8.3 s of each worker's core, about four times their limit of 16 cycles a row. The profile was flat: a row of `09_late_skew` went through
some 25 loops of 0.5 to 1.5 ns. Many undid each other. A word's code was spelled as a view by the scan, numbered by the join's table, spelled again, and numbered again by the aggregate.
For `IS NOT NULL`, values were spread around their NULLs and then gathered together again.

## The design

A column is narrow exactly if its type is not its field's, and each batch may have another form. Whatever yields such batches stands behind a `WidenExec`, and an operator that can take them
unwraps it. So one that knows nothing of forms, such as any of DataFusion's or the exchange, cannot meet one, and a row's bucket is always computed from wide values.

| Other option | Why not |
|---|---|
| Narrow types in the plan's schemas | A file changes its encoding from one page to the next. |
| The compiler looks ahead for who reads each column | One forgotten operator would give wrong answers, where now it only costs a widening. |
| Reused buffers | A thread cache for blocks of up to 128 or 256 KB gave 0.99 to 1.10 of the processor time, so the allocator is not what makes buffers cold. Not built. |

## What it gains

Release builds of `3da158fe`, and of the same with only these changes, took turns on a 32-core EPYC that ran nothing else. Each figure is the median of three runs, each itself a median of three,
and every answer was checked. **The host was not quiet:** one run of each build took 1.4 to 1.9 times the others, so the best run is given too.

    python -m benchmarks.compare freight --scale 16 --disorder 0.01 --engines stored --workers 4 --slots 1 --queries 01 03 09 12 19 20 24
    python -m benchmarks.compare tpch warehouse --scale 5

| Freight, ms | 01 | 03 | 09 | 19 | 20 | 12 | 24 | Processor seconds of each run |
|---|---|---|---|---|---|---|---|---|
| Before: median; best | 119; 106 | 154; 147 | 355; 343 | 183; 167 | 98; 94 | 600; 592 | 374; 353 | 6.4, 9.0, 6.1 |
| After | 94; 93 | 149; 142 | 278; 221 | 179; 169 | 97; 96 | 403; 342 | 289; 275 | 4.6, 5.0, 7.7 |

| | Before | After |
|---|---|---|
| TPC-H, processor seconds of each run | 15.7, 17.9, 15.0 | 14.6, 14.3, 20.4 |
| TPC-H 1 and 9, ms. No other query moved. | 166, 201 | 123, 135 |
| `warehouse`, open half: processor time over DuckDB's | 0.77, 0.77, 0.76 | 0.73, 0.76, 0.79 |
| Its time over the faster peer's: total | 0.82, 0.83, 0.80 | 0.78, 0.82, 0.87 |
| The same: geometric mean | 0.93, 0.92, 0.92 | 0.95, 0.92, 0.92 |
| The same: the worst query, `08` | 2.8, 2.5, 2.9 | 2.5, 2.3, 2.4 |

On 240 machines, `45270375` needed 5.6 and 6.0 s of each core for the five joins, against 8.3. It lacks the changes below to LZ4, runs of texts, ranges, strays and division, and has others' changes to slicing too.

**Few changes were timed by themselves,** since a build took seven minutes on the loaded machine. The steps below are incremental builds in turns, by the workers' processor time. Their untuned crates add
a fixed cost, so they compare only with each other. The other rows name a query that mostly that change explains.

| Change | Evidence |
|---|---|
| Codes and short decimals between steps; groups by codes; counts and extremes in lanes | Not by itself. On real machines the aggregate of `09` went from 129 to 75 core-seconds. TPC-H 1, above. |
| Masks; NULLs dropped before they are spread; their levels without branches; small bitmaps in registers; wide differences by AVX2; one-pass probes; streaming in place | One step: the five joins from 2,974 to 2,565 ms, each by 11 to 18% |
| Diverting by masks, also beside NULL keys | Freight 24, above |
| Inserting in rounds; runs of pages in one read; overlapping words for texts of over 32 bytes | Not by themselves. `warehouse` 06, which has such texts, did not clearly move: 0.95 to 1.00 of DuckDB's time, then 0.93 to 1.02. |
| Our own LZ4 decoder; one lookup for a run of equal texts | `warehouse` 08 from 1.57–1.76 of DuckDB's time to 1.41–1.55. LZ4 had been 22% of it. |
| Searching a range from 6 pairs a probe row, where it was 32 | Freight 12 from 4,869 to 3,383 ms, in one run. Other thresholds were not tried. |
| Strays set aside while streaming | Freight 09 from 1,956 to 1,867 ms, in one run, which is within its noise |
| Integers divided by a constant by multiplying | Not measured |
| The generator: a bound in the place of three of Zipf's four powers, and hashes that do not wait for each other | Loading `scans` and `shipments` at scale 4: from 14.2 processor seconds to 13.3, in release builds. The rows are the same. |

## The roofline

Cycles a row at 3.6 GHz, by `python -m benchmarks.roofline --scale 3 --repeats 3`, for release builds of `394d83fa` and `5fe21e6b`. They ran one after the other on twelve cores of a machine whose other cores were busy,
which makes each figure up to twice what a quiet one gives. The later build lacks the same changes as that of the 240 machines.

| | Integer key, before | After | Text key, before | After | Hardware, estimated |
|---|---|---|---|---|---|
| Scan | 43 | 41 | 66 | 69 | 3; 5 |
| Shuffle | 180 | 174 | 367 | 355 | 33; 83 |
| Build | 100 | 107 | 132 | 136 | 8; 19 |
| Probe | 38 | 45 | 242 | 214 | 6; 12 |
| Aggregate | 30 | **10** | 30 | **14** | 7 |

**Only the aggregate is within twice its limit, and no other step is within four times.** These queries shuffle keys in no order, and so use little of what changed.

## Wrong guesses

- **That fewer loops would halve the time.** A gather that takes 0.45 ns a value alone took 1.5 in the query, with its samples on the stores. Neither a thread cache nor huge pages changed that by a tenth, and the cause is not known.
- **That a streaming chunk could end at its first stray.** A slice reads its strays among the rows whose keys they share, so most chunks ended early, and 45 million build rows were read where there had been 39.
  Strays are now set aside. A test shows that for small tables, but the count was not taken again at that size.
- **That incremental builds would show the gain.** Beside a release build, the first change measured 7% *slower*.
- **That the generator was most of loading.** Its powers were 16%. The rest is spread over Parquet's writer, its dictionaries and statistics, and the summary, none of them over 4%.

## What stands in the way

1. **The shuffle,** in every `warehouse` join of two facts. Rows are widened before it, and packed again. [A join index](join-index.md) avoids it.
2. **Reading:** the kernel's copy and the checksum are 5 to 13% of a join, which the peers do not pay.
3. **Strays.** Each slice that has some reads pages of the build table for them: 30% more rows in `09`.
4. **Fixed costs.** Half of TPC-H's queries at scale 5 take under 90 ms, and did not move.
5. **One thread still reads a broadcast,** and builds it if it is dense. Tables of millions of rows miss every cache, and are not partitioned.
6. A key of several columns uses codes only in an aggregate, and only if all are coded. Short batches, filters outside scans, searches and multiway joins widen.

Larger dictionaries for repeated texts would let more keys stay coded, but a lookup of one row would read megabytes. They were not built.
