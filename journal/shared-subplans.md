# Which subplans are computed once

DataFusion copies a `WITH` query to each place that reads it. That costs time when the copy is a
large aggregate, and it gives wrong answers when the copies can disagree: a query with `random()`
in it, joined to itself, matches nothing.

| Option | For | Against |
|---|---|---|
| Store every `WITH` query that is read twice, as PostgreSQL does | One rule, always right | No filter of a reader gets inside, and a large join is written out whole |
| Compare optimized `LogicalPlan`s for equality | A few lines | Generated names differ between copies. A `TableScan`'s equality ignores its source, so `range(5)` equals `range(6)` |
| Compare by meaning, after optimization | Also finds repeats that were written out twice, or that keep fewer columns | Cannot tell one volatile query that is read twice from two that look alike |
| Mark by name, before optimization | Tells those apart | Blocks filters, like the first option |

These were weighed by reading, and the first two were not built. The last two are both in use, each
for the case that it gets right. `dialect/src/with.rs` marks a `WITH` query that has a volatile
function, a limit or a window. `sql/src/lower/sharing.rs` finds equal aggregates by numbering their
values.

When this was written, they found something to share in TPC-H 15 and in TPC-DS 1, 2, 14, 23, 30,
36, 44, 47, 57, 58, 59, 64, 65 and 81. The time that this saves has not been measured.

The first idea was to share any two equal subplans that are volatile. It is wrong:
`SELECT random() UNION ALL SELECT random()` must give two values. `tests/sql/columns.sql` has both
cases.

Marking by name first missed a name that was defined twice, so each `WITH` query is now renamed to be
unique. A marked query that is correlated is lifted once, and marked again. One that reads the last
round of a recursion has a result for each round, which the planner cannot share: there the ties of
limits and windows are broken by all columns, and what is left, such as `random()`, is refused.

Copies of an aggregate are not merged when each has a column that the other lacks.
