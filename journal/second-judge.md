# Finding the wrong answers that our own tests could not

## The problem

A fuzzer had compared 100,000 joins with DuckDB, and TPC-H, TPC-DS and sqllogictest all passed. That
said little about SQL that none of us had thought of writing. Our generator qualifies every column and
nests conditions shallowly, and it compares only with DuckDB.

## Options

| | Queries that PostgreSQL answered too | What it found |
|---|---:|---|
| **Other engines' regression tests**, with their tables copied to Parquet and PostgreSQL 15 as judge | PostgreSQL's 3,064, DuckDB's 4,084, DataFusion's 2,690, Materialize's 3,834 | Names and spellings, below |
| **Random conditions** over row groups of one or two values | 9,000 at seed 1 | 98 wrong |
| Random joins, windows and groups over such conditions | 10,762 | Nothing, after those fixes |
| More of the join fuzzer | Not run | |

The first and third were throwaway scripts, and those tests are not ours to keep. Each finding became a
case in `tests/sql`. The second stayed: `python -m tests.fuzz.conditions --conditions 3000` gives the 98
on `26c7d3a`, and none since `3687152`.

## What was wrong

| | Because |
|---|---|
| `k IN (SELECT k FROM b JOIN c USING (k))` was true of every row | DataFusion passes over a query in which a name is ambiguous, and took the enclosing query's `k` |
| `*` lost a column, if a nested query had joined the same tables with `USING` | It collects shared columns from the whole plan |
| `WHERE moment::time > '10:30'` lost rows | Skipping cast a row group's bounds, and the earliest timestamp need not have the earliest time |
| `x IN (1, CASE … END)` ignored the `CASE` | An item counts as constant if it has one value on no rows |
| `(k IN (1, 2) AND k IN (3, 4)) IS NULL` was never true | We kept the simplifier from merging lists only at the top of a condition |
| `-0.0 IN (0, …)` was false, and so was `NULL ~ '.*'` | A lookup by bits, and a shortcut |
| `TRY_CAST(big AS int) > 0` was never NULL | The cast was dropped. DuckDB does the same, so it could not have told us |
| `(SELECT max(a.v))` aggregated the wrong query's rows | It is now refused |

None of them was in a join, a pivot or an exchange. All were in what we had trusted a library for.

The same kind of probe, of two dozen odd queries on workers of 200 MiB, found one that broke the budget:
`array_agg(l_comment ORDER BY l_orderkey)` peaked at 213 MiB and then failed. DataFusion keeps each value of
an ordered aggregate as an object. Now the values are collected in any order, and each list is sorted
afterwards (`collecting.rs`). That query takes 3 s within 175 MiB, and a `string_agg(DISTINCT …)` fell from
60 s to 3 (TPC-H at scale 1, one run each, on a busy machine).

## Names: two designs

1. **Give a `USING` join one column of the shared name**, under a table name of its own. Every lookup
   would then be right by itself. But `SELECT a.k … GROUP BY k` needs the two to be the same column.
   Not built.
2. **Mark each bare name in a nested query, and correct what the planner made of it.** Chosen:
   `syntax/scopes.rs`. It also turns a truly ambiguous name into an error, where it had silently become
   the enclosing query's.

## Wrong guesses

- That the bugs would be in the distributed parts, where the new ideas are.
- That spelling an interval out in months, days and seconds was harmless. DataFusion negates one by
  putting a sign before its first part. Its own tests caught that within minutes.
