# Our own passes instead of DataFusion's optimizer

## The problem

DataFusion's logical optimizer leaves subqueries that a cluster cannot run, does not plan correlated
`NOT IN`, and answers `EXCEPT ALL` and some `NOT IN` wrongly. Its three rules for subqueries each
know a few shapes, and it runs 25 rules up to three times on every query.

## Options

1. **Patch its rules shape by shape.** Not built: each new shape would be a new case.
2. **Always join the domain** (Neumann and Kemper). General, but it computes the outer query twice
   even for `WHERE b.k = a.k`. Not built alone.
3. **Pull filters up, and join the domain only where that gets stuck.** Chosen. It is one
   algorithm, because a joined domain is itself a set of equalities to pull up. TPC-H's subqueries
   never reach the domain.

Around it are one pass each for typing, simplifying and predicate pushdown. Nothing prunes columns
or orders joins, since the planner does both.

| Milliseconds, best of 5 for each query | Parse and plan: ours, stock | Optimize: ours, stock |
|---|---|---|
| A join of two tables | 0.29, 0.08 | 0.07, 0.16 |
| All 22 of TPC-H | 48, 30 | 21, 56 |
| All 99 of TPC-DS | 389, 282 | 186, 864 |

These were timed around `parse`, `plan` and `optimize`, and around DataFusion's `create_logical_plan`
and `optimize`, by a throwaway harness on a machine with a load of 100 on 32 cores. Only the ratios
mean much. Planning is slower than stock; we did not profile why.

## Exact sums

A sum of floats is a 128-bit integer with an exponent, and overflows into digits on the heap. A
fixed accumulator for the whole range of doubles would take over 256 bytes a group, and compensated
summation still depends on order, so neither was built.

With the same harness and DataFusion's operators, at scale 1, best of three: a grouped `sum` and
`avg` of doubles over `lineitem` took 184 ms against 124 ms stock. TPC-H 1, with checked decimal
sums, took 337 ms against 468 ms. Both include the scan, and are noisy.

## Wrong guesses

- That DataFusion's expression simplifier could be used as it is. It merges `IN` lists without
  regard to NULL, and turns a boolean `CASE` into `AND` and `OR`, so that
  `CASE WHEN v <> 0 THEN 100 / v > 6 END` divided by zero. `simplify.rs` steers around both.
- That `USING` needed no work. `*` kept the column whose table sorts first, even on the side that
  an outer join pads.
- That `min` and `max` were safe. Grouped, the greatest of `-inf` alone was the least finite float,
  and a NaN made the answer depend on the order of the rows.
- That DataFusion's operators were a sound place to test plans. Of 2,398 random queries with nested
  subqueries, four failed there, and those four matched DuckDB on the cluster.

## Statements that take for ever

The limits on nesting were thought to bound planning. Nesting 24 kinds of expression 28 deep, and
trying two dozen other shapes on a lightly optimized build, showed that they did not:

| Statement | Was | Because |
|---|---|---|
| `CAST(` 40 times, and five like it | Never ended, even when cancelled | The parser tries a word as syntax and then as a name |
| `coalesce(x + 1, k)` 28 deep | 6.7 GB after 8 s, and growing | Simplifying repeats each operand |
| `NOT IN` 30 deep | Never ended | Its subquery is read twice |
| `CUBE` of 40 keys, `int[][]…` | Killed the coordinator | |
| A join of 400 tables | 7.4 s | |

| Option | For | Against |
|---|---|---|
| Plan in a process of its own, and kill it | Catches everything | Plans and pinned tables would cross a process for each query. Not built |
| A timeout for the client | One line | The thread goes on, with its memory |
| **Ask a supervisor in every pass** | Needs no list of shapes, and also frees a cancelled statement's thread | Blind inside a library's call |
| **Count before such a call** | Fails at once | One count for each shape |

Both of the last two are in use. The supervisor reads the planning thread's own processor time and
jemalloc's counters for that thread, so load does not fail a statement. A shape that doubles inside
DataFusion and that nobody has counted would still get through. The join planner has no supervisor,
and [its own remedy](tall-plans.md).
