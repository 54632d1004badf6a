# A write keeps its order, and sorts its strays

**The problem.** Bounds must be true of every row. With 1% of rows moved to random places, each row group spans the whole table: a lookup reads every file, and no join can run
in place. Even with no disorder, one hot key (the stuck parcel) stretched the bounds of the last tenth of `scans`. Files were also listed in the order in which their tasks ended.

## Options

| Option | Outcome |
|---|---|
| Intervals that cover 99% of a file, in its entry (`cores`), and a stage in each query that gathers the strays | Not built. Each join would shuffle 1% of its tables from all workers to all, and each lookup would read a part of every file. |
| Put each stray back into the file of its key | Not built. It writes the table twice. `CLUSTER BY` does that for those who ask. |
| Each task sets its strays apart, and the write sorts them before it commits | **Chosen.** The table is two sorted runs, all bounds stay true, and a reader need know nothing of strays. Rows have no numbers until the commit, so none need be kept. |

**Finding strays.** A task does not know the table's range, so it cannot tell an outlier from a heavy tail. It looks for a trend: medians of 24 or more blocks of a window that keep rising or falling.
Quartiles were rejected on paper: with 10% of strays all on one side, as at a table's start, about 3% of row groups would have kept one. A row stays if another ordered column has it in order.
Moving it would turn a lookup by that column from one row group into all files of strays.

**The first version** ("Keep the order of a write, and set its strays apart") gave strays row groups of a fixed size, on the worker that sorted them. They straddled slices, so a table that was
copied again had 2.39 row groups for each key, and each slice would have called another worker. Now the sort is sent the keys at which the ordinary sections begin, and their disks. That doubles the files of a small table.

**Gaps.** A gap of over half of a range holds its middle, so one pass finds it, and a column with none is given up after a few values. It is a new variant at the end of `PackedSpan`, so old records read as before.
`strays_of` took the place of `cores`, which was always empty. Both encode that as one zero byte.

**Stripes.** Hashing ranges of a key was rejected: nobody knows whether `scans` will be joined by `scan_id` or by `shipment_id`. The same *share* of each table goes to the same disk instead.
One lap of the ring would put the last week on one worker, and many laps make small files. With eight, 1% of a table lies on 8% of the workers, where random placement gave up to a worker for each file. That cost was not measured. [Later work](striped-scans.md) found that scans met the laps badly.

## Measured

Scale 12 on six workers, single runs, on a machine that others kept at a load of 130 to 280. The old program was a release build and the new one only partly optimised, so only counts are given.

| | Before, ordered | Before, 1% | Now, ordered | Now, 1% |
|---|---|---|---|---|
| MB read for one shipment | 0.27 | 3.72 | 0.28 | 0.26 |
| MB read for the scans of a shipment in the last tenth | 8.55 | 34.93 | 0.13 | 0.24 |
| `shipments`, MB and files | 272.3, 12 | 290.6, 12 | 272.3, 24 | 274.6, 48 |
| `scans`, MB and files | 311.3, 12 | 355.0, 12 | 311.4, 24 | 316.2, 48 |

With the new program, loading four tables took 69 s of processor when ordered, and 76 s with 1% of disorder. The generator's own share of that difference is not known.

## Open

- Nothing was run on more than eight workers. On 1,000 the sort of strays is a shuffle from all to all, and its files cross links between distant workers.
- Rebalancing moves neighbouring files of all tables in the same round, but may stop inside a stripe. It does not bring parted files together again, and has no test for stripes.
- Rebalancing first undid the placing of strays: with two files a disk no large one could move, so 13 of 14 files of strays did. They now stay, so an ordinary file that moves leaves its strays behind.
- Files of strays are never merged, so a feed of large disordered inserts leaves one for each. A transaction that makes lost files again leaves their strays unsorted.
- A task of fewer than 32,768 rows, and a key whose jitter is wider than a window, set nothing apart.
