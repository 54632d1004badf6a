# Joins in place

Paths are under `crates/`.

## The problem

On 240 machines, scans kept their speed and joins after a shuffle did not. Yet `shipments`, `scans` and `invoices` are written in nearly the same
order. At scale 60, `09_late_skew` shuffled 4,120 MB to meet build columns that take 24 MB as stored. A join that moves nothing should scale as a scan does.

## The design

A join is a union over its probe slices, if each meets every build row that it can match. A broadcast gives it all of them. In place gives it those
that true bounds cannot rule out, in two steps:

1. As a task is sent, the bounds of its sections give spans of keys, and a search of the build table's tree gives the files that meet them.
2. The task holds a chunk of about a million probe rows, and scans those files with the chunk's real keys as one more runtime filter.

So the join is right for any probe side in any order, and nothing new enters the ledger. A slice that is lost is simply run again. The build side goes
through the ordinary scan, so deletes, checksums, second copies and the memory budget apply as they are.

## Decisions

Unless a figure is given, an option was rejected by reasoning and never built.

| Question | Rejected | Chosen |
|---|---|---|
| What a slice is | A range of keys of both tables. Preserved sides would need no marks, but a hot key would be one slice, and a chain could not change its key. | Positions of the probe table, as for any scan. |
| Strays | Each query gathers them, sorts them by range in a second stage, and gives each slice its range. That is an exchange among all workers and two barriers for each query, and the strays of NULL or of a hot key would go to one task. | The write sorts them once, into files of their own. A table is then two ordered runs, and the join knows nothing of strays. It only reads a slice's sections in the order of their keys. |
| The build table of a task | One for the whole slice, from the bounds alone. Slices grow to four seconds, so it would spill, and a selective probe side would not filter it. | One for each chunk. |
| A chunk's keys | Their least and greatest. With the stuck parcel, that is up to a tenth of `shipments` for each chunk. | Spans for each batch, split at gaps. A bitmap or Bloom filter is added only if the keys are sparse. |
| A preserved build side | A last pass over just the ranges that nobody fetched. | The marks of a broadcast, and a second scan. A build side may now be large, so the planner can make the preserved table the probe side, and only a full join pays. |
| Judging order | The width of a section against that of its table. One outlier makes a scrambled table look ordered. | At 16 places of the probe table, the build rows that its section meets. |
| A slice that meets too many files | Sending them all: megabytes for each task. | It is told of none and fails at its first key, which is journaled and causes the pivot. |
| From a broadcast | A new kind of pivot. | `broadcast_to_shuffle`, then `shuffle_to_in_place`, at one checkpoint. |

## What went wrong

- **The first cost model made the table with the hot key the build side**, since reading a row in place costs less than probing with it. One task then reads
  all rows of that key, which in `scans` are 7%. The estimate now looks for a key that ends the spans of neighbouring sections, and charges its rows to every slot.
- Slices smaller than a row group read a build table without page indexes 3 times over (48 slices of 16 row groups), against 1.0 times with 16 slices. A stage that
  joins in place now divides row groups only to fill the slots.
- After a swap low in a chain, the join above became a shuffle and then a join in place again, in one review. It now waits for the join below.
- A review with one slice of 48 left swapped both joins of a chain, and scanned both build tables again. It weighed the rest of the probe side against whole
  build tables. Halting such a stage now has a price: what its committed slices have paid for those tables.
- A test gave a probe file false bounds, to see the join recover. The scan already fails on such a file, so the task's own test of its keys only guards against our mistakes.

## Measured

`python -m benchmarks.in_place --local --workers 8 --memory 1GiB --scale 8 --repeats 2`: stored tables with 24 million scans, on a shared machine at a load of 100 to 300,
with only the crates that handle rows fully optimised. So these are the workers' processor seconds, and not the clock. Every answer equalled the shuffled one.
The program was from before the first three changes above. The parts of the design were measured only together.

| Rows moved to random places | 0 | 1% | 10% |
|---|---:|---:|---:|
| Three tables, shuffled: 657 MB in exchanges | 4.18 | 4.51 | 4.96 |
| In place: under 0.05 MB | 1.61 | 2.06 | 2.46 |
| The same with inverted statistics | 1.83 | 2.13 | 2.35 |
| `09_late_skew`, shuffled: 576 MB | 2.44 | 2.58 | 3.07 |
| In place: under 0.05 MB | 1.14 | 1.39 | 1.41 |
| The same with inverted statistics | 1.32 | 1.44 | 1.43 |

Pages read from other workers are not in those megabytes. Disorder of 1% cost 1.28 times the ordered join, against an aim of 1.2, and 10% cost 1.53, against 2.
The machine's load rose meanwhile, and the shuffle took 1.08 times as long too.

### On the test bed

`python -m benchmarks.in_place --workers 16 --cores 0.2 --scale 16 --only three --variants shuffled planned`, with a release build of `dd7a4087`.
Medians of three, and the worst in brackets. The variants did not alternate, and the machine's load was 130 to 420, so the clock is rough.

| Rows moved | Seconds, shuffled | As planned | Processor, shuffled | As planned | Bytes sent a scan, shuffled | As planned |
|---|---:|---:|---:|---:|---:|---:|
| 0 | 8.57 (12.12) | 3.35 (3.59) | 14.0 | 4.5 | 10.0 | 1.21 |
| 1% | 7.42 (8.62) | 3.98 (4.84) | 12.5 | 4.1 | 10.0 | 1.80 |
| 10% | 9.12 (11.46) | 3.39 (3.86) | 14.2 | 4.2 | 10.7 | 1.60 |
| All, so planned as a shuffle | 6.89 (7.77) | 8.63 (9.07) | 15.6 | 14.2 | 9.4 | 10.8 |

Scrambled tables took 1.25 times the forced shuffle by the clock, against an aim of 1.1. An earlier run, in which the caps were off by mistake, gave 1.06. Its
processor seconds in place were 3.39, 3.61 and 3.70, against 9.6 to 10.0. **Not run:** 64 workers, separate machines, and the benchmark of regret.

### The suites

Against `591241cc`, which also lacks other changes, on external Parquet with four workers and true statistics. Only queries that now join in place were compared,
by the least processor time of two or three runs.

| Suite | Queries in place | New over old |
|---|---|---|
| Freight, scale 10 | 12 of 30 | 0.44 to 0.89 |
| TPC-DS, scale 3 | 5 of 99 | 0.82 to 0.94 |
| TPC-H, scale 3 | 2 of 22 | 0.74, and **1.09** for query 9 |

The other suites were not compared.

## Open

- A fetch of late columns joins on row positions, which have no bounds, and so is never in place.
- A chunk waits for its build pages. The next chunk's are not fetched meanwhile, which is why a build table in an object store is not chosen.
- The slices of a table whose order ends are put last only in a scan that is cut at once. A longer scan pivots as soon as it meets one.
- One slice with scattered keys, such as the file of a recent `UPDATE`, turns all that is left into a shuffle. It could be set aside alone.
- In an external file, a hot key far from its neighbours makes the bounds wide. A task would skip the gap, but the planner does not see it.
- With both `sampling` and `file_statistics` off, a scan whose first slice has run is no longer just a table, and cannot become a build side in place.
- `IS NOT DISTINCT FROM`, computed keys, floats and UUIDs have no bounds to go by.
