# A second try of packs, early aggregates and batched windows

A tester who wrote none of the code read the tests that had changed since `54dc06cc`, and then looked for wrong answers.
Two were found. No row was doubled or lost.

## Are the changed tests as strict?

They were read, and not run.

| Test | Verdict |
|---|---|
| The simulator's thrash checker | **As strict for a run without `aggregate_early`.** That pivot counts against the budget of paid changes. Like a reorder, it also allows every join five more free pivots and two free changes of strategy. Nothing checks that a side is grouped only once. |
| The simulator's world | **Stricter.** Events arrive while a planner is paused, and no check was dropped. |
| `recent_reads.rs` | **One assertion is gone**, that another query reads for itself, since the cache now spans queries. Ids, checksums and parts of ranges are new. What replaces the rule is that a holder vouches for the file in each query. `test_remote_files.py` bounds the bytes of that from above only, so it would pass if nobody asked. |
| The planner's `wide.rs` and `widths.rs` | **The same assertions on other sizes**, since the rule for two levels has moved. The direct case went from 1,000 workers to 250, and a worker's read of itself is no longer a call, which loosens the count a little. Three new tests bound calls, peers and blocks. |
| `test_sql38_*`, an array behind a missing vector | **Weaker in form:** it takes 0A000 too. But it was an expected failure, it still forbids a wrong value, and it has two more cases. |
| `test_non_interference.py`, `fuzz/calls.py`, `fuzz/hostile.py` | As strict. They skip only the new rows of `pg_proc` that name no callable function. |
| The harness's retention of 1 ms | The old tests keep their meaning. But only those that set a day meet the default that users have. |
| Tests that damage or list a worker's `cluster` file | As strict. One damaged file must now do no harm, and two are the expected failure. |
| `test_sql.py`, `test_changes.py`, `upgrades/test_altering.py`, `upgrades/test_versions.py` | As strict or stricter. The rewrites are still forced, and each declared type is spelled out. |
| Equality deletes, `mistakes.txt`, `CHECK` in `test_stored.py` | Each refusal became a feature, and has a test of its answers. |
| `checker/writes/changes.py`, `row_model.py` | As strict. The draws are the same, and so are the bounds of an ordinary read. |
| `fuzz/borrowed.py`, the marks of expected failures that were removed | Stricter. `n7` stays open under a `LIMIT`. |

## What was found

Both have tests in `tests/bugs/test_packs_and_pivots.py`.

**run30, fixed in `2eb71db8`.** Over 4,096 rows or more, a window's `min` and `max` of floats forgot the values before a NaN, and gave the
largest finite float for an infinity. Batched windows used DataFusion's grouped accumulators, which `GROUP BY` already avoids for that reason.
The test fails on `53f1a36c`, and passes on the program from before the batches. The tester had no build of the fix.

**run31, fixed.** A self-join of four sides of 400,000 rows on eight keys now ends in a second, and its `count(*)` of 5 × 10¹⁹ came out negative.
Its `avg` was 13.35 where 3.5 is right. `weighted.rs` checks each product of weights, but the states were then merged by additions that wrapped:
in DataFusion's `count`, and in the counts of our averages. Those merges now raise 22003, and `counts.rs` merges counts in place of DataFusion. Before `aggregate_early` no query could reach such a count.

A `percentile_cont` between two equal infinities is that infinity, and NaN in PostgreSQL. The code does that on purpose.

## What was tried

The programs were an unoptimised `98331bcd` and an optimised `53f1a36c`, on two to five workers. The generators were not kept.

| Subject | Runs | Judge | Varied |
|---|---|---|---|
| Aggregates over joins | 584, of which 273 pivoted | PostgreSQL | All kinds of join, empty and united sides, NULLs, `FILTER`, grouping sets, `NOT IN`, values that are equal but print differently, chaos, routes |
| Errors on dropped rows, volatile calls | 42 queries under 8 seeds, with 159 pivots | The reference run | Casts and sums that overflow only for a key without a partner |
| A view that hides rows | 2 queries under 15 seeds | The owner's answer | A cast that fails on a hidden row |
| Windows over 9,500 rows | 1,078, some refused with 0A000 | PostgreSQL | `ROWS`, `RANGE` and `GROUPS`, empty frames, keys of 14 types, filters on ranks |
| UUIDs and short texts as keys | 342 | PostgreSQL | Upper case, near misses late in a table, the type `uuid`, joins, groups, set operations |
| Range joins | 812 | PostgreSQL | Bands, alternatives, mixed types, NaN, outer and anti joins |
| Percentiles | 246 | PostgreSQL | Filters, rollups, chaos. Whether each was narrowed was not counted. |
| Deep `OFFSET` | 17 | The page one row earlier, or arithmetic | Ties, NULLs, subqueries, filters above it, the grid |
| `fetch` and `grid` | 492, of which 276 met a fault | DuckDB | A killed or paused worker, a killed coordinator or both kills, chaos, disks of 8 and 10 MiB |
| Joins in place with 5,000 build files | 47, with 32 pivots for scattered slices and 14 kills | DuckDB | All kinds of join, chains, groups and windows on the key |

Slices were divided only at random, by `pivot_chaos`, and never by a long measured time. The small disks failed no query,
and it was not checked that one of them made a query give up its relays. No link was cut.
