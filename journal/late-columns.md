# Fetching wide columns late

**Decision.** A scan yields its rows' positions in place of columns that nothing reads yet. Above the limit, the window or the joins,
an ordinary join with a second scan of the table brings them back.

## The problem

Our worst queries wanted [few rows of wide columns](peers.md). `wide` 01 shuffled the texts of three tables to keep a hundred rows,
and `clicks` 07 decoded 36 columns to keep 25.

## Options

| Option | Verdict |
|---|---|
| An operator that fetches rows wherever the survivors are | Not built. Every such task would need the table's whole list of files, would read most of them from other workers, and would decode a page again for each task that wants a row of it. |
| Name a row by its place in an exchange | Ruled out. A recomputed output has the same rows in another order. |
| A join on the position in the snapshot, made while lowering | Not built. Lowering knows neither the order of the joins nor their strategies, and so not whether a column would be moved at all. |
| **The same join, made by the planner once plan version 1 has its strategies** | **Chosen.** Locality, recovery, takeovers and pivots needed no new code. A wrong estimate costs one more join. |

The positions reach the second scan as a runtime filter. Up to 16,384 of them pick rows before a file is opened. More are tested row by row,
before any column is decoded. Expressions of the select list move above the limit with their columns.

## What it gains

Processor milliseconds of all processes, stored tables at scale 3, four workers of three slots, best of two or three. The machine was
shared, at a load of 25 to 160, and the runs were **not** in turns. One program's times differed by up to 1.6 times with the load, so trust only
the large ratios. "Before" is `cada9e92`. The other two are incremental builds, with less optimisation. Every answer was the same.

| Query | Before | [The new scan](decoding-survivors.md) alone, with the old exchange | With late columns |
|---|---|---|---|
| `wide` 01, a limit above joins | 6,826 | 7,776 | 549 |
| `wide` 02, a selective join | 3,310 | 3,259 | 791 |
| `wide` 06, a window | 3,117 | 3,185 | 1,183 |
| `clicks` 07, a limit on one table | 1,549 | 1,328 | 256 |

## Wrong guesses

- **That a margin of two was safe and enough.** It left `wide` 02 alone, whose band condition is estimated to keep a ninth of the rows.
  The fetch was also charged for shuffling its own columns where the survivors are broadcast. That was mended and the margin lowered to 1.5
  in one step, after seeing this query. No other workload has tested the margin.
- **That one projection lies under a sort.** A computed sort key adds a second, and the first version moved nothing out from under it.

## A bet with little to win

Freight 04 took [2.12 times as long](speed-after-narrow-rows.md) with late columns. One customer was expected to have 20 shipments and has 3.3 million,
so a weight and an event were each fetched through a shuffle join. "A wrong estimate costs one more join" was true, and that join costs about 70 ns a row, where
skipping a column of 16 bytes saves 6. Freight 03, 20, 23 and 30 made the same bet.

| Option | Verdict |
|---|---|
| Take the fetch back when counts differ | Not built. The count comes once the first scan has committed rows without the columns. |
| A larger margin | No use. It multiplies the cost of 20 rows. |
| **Weigh in, at one fifth, the case that every row survives** | **Chosen.** A limit bounds its rows, so it is exempt. Columns that are neither wide nor shuffled are no longer fetched. The fifth was not tuned. |

Processor milliseconds at scale 10, single runs on a busy machine: freight 04 went from 4,960 to 1,940, as before late columns; 03 from 1,880 to 1,200; 20 from 750 to 510.

## What it costs, and what is left

- One more stage for each table that is fetched, and these run one after another.
- The choice rests on the catalog, and is not made again when counts differ. Regret under false statistics has not been measured with it.
- The fetch has a slice for every part of the table between its least and its greatest position, even if no row of that part is wanted.
- A column that a filter reads, a key of `GROUP BY`, and a column under `UNION ALL` and a limit are still carried.

`pivot_chaos` fetches a quarter of all scans late, so the query fuzzer reaches it. `simulate_late_columns` does so under faults and takeovers.
