# Joins that search by range

**Problem.** A join gathered and tested every pair with equal keys. Ten million shipments against 500 weight bands took 14 s,
and as-of lookups made a pair for each candidate before ranking. Each lookup also copied the plan to its left, so eight were refused.

## What was chosen

- **A source of candidates inside the hash join**, not a new operator. Verdicts, marks, spilling, skew and recovery stay as they were.
- **Branches.** The residual becomes at most 16 alternatives of filters, equalities and bounds. A pair belongs to the first that finds it.
  Rows on which a bound raises an error form a branch of their own, so errors are those of the residual.
- **Every bound is `build code >= probe code`** in 64 bits. The data, not the SQL, shows which bounds a binary search decides:
  after sorting by the first, any whose codes only rise or fall. So casts and spellings do not matter.
- **Differences are summed in doubles and widened**, and the residual decides. That needs no algebra for each type.
- **A lookup is a left join with an order in its condition.** Ties are broken by all columns, so it can be recomputed. The planner may flip it,
  which lets the small side's keys filter the large one; the task then exchanges the sides again.
- **The worker changes the algorithm**, since it knows each key's size before it makes one pair. It does so once the pairs beyond 32 for
  each probe row exceed 8 for each table row, plus 2^19. The planner records that as a new version, and halts nothing.

## Considered, and not built or measured

| Option | Why not |
|---|---|
| A sort-merge or IE join | It needs the probe side sorted, so it could not stream or pivot by slices. |
| A union for each branch of an `OR` | It reads the inputs again, and does not cover outer joins. It would distribute two large sides better. |
| The coordinator halts an exploding stage | It loses the running slices, and waits for a heartbeat. |

The thresholds (16 rows a key, 32 pairs, 8 for a sort) are estimates, and were not tuned.

## What it costs

A task that builds its own table reserves room for the index while it reads, roughly 70 bytes a row for one bound, also if it then never searches.
So such a join spills sooner. Build rows that do not fit are searched in chunks, which is still a product of the sides; dividing them by range is open.

## Measured so far

All on the `quick` build and a shared machine with a load above 100, in single runs, so these show only that the square is gone.

| `python -m benchmarks.ranges --runs 1`, 2 million by 200,000 rows | Ours, seconds | DuckDB |
|---|---|---|
| Range | 1.6 | 3.6 |
| Key and range, with a tenth of the rows in one key | 0.9 | 12.3 |
| Overlap | 1.6 | 2.3 |

The run was cut off there. An optimised build, the lookups, and ten times the rows have not been measured.

**A wrong guess:** that slicing needed no change. A hot bucket was priced by its pairs, so a searched join without keys was cut into many slices that
each built and spilled the whole table. Pricing it by its rows took a million by a million rows, in workers of 256 MiB, from 19 s to 8 s, though the load had also fallen.

## A hot key that will be searched

An `ASOF` join on a key that is hot on both sides took more processor time with each worker. Its stage began by testing pairs, so its hot buckets were cut as if
every pair would be tested. Each of those slices then turned to searching, and sorted the key's whole build side again. Such a bucket is now cut as one that is searched.

At scale 4 on 32 workers, that took the stage from 176 attempts to 64, and the query from 13 times the processor time of a join on even keys to 1.7 times. Each is one run on an overloaded machine, and the second is of a barely optimised build.
The key's build side is still sorted by each of its few slices, so more workers do not make it faster. That would take cutting both sides by ranges.
