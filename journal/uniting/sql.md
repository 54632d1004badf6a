# Uniting the SQL crate, views, parameters and `pg_catalog`

`18898b89` had the fixes, and `b99ac9aa` the snapshots of files, schemas and changes to rows.

## Decisions

| Thing | Kept | Why |
|---|---|---|
| Views in a planning process | Asked for one at a time, by the id that the directory gives | `b99ac9aa` sent every view's text to every process, which `18898b89` had fixed. |
| Views in a repeatable transaction | The ids of `b99ac9aa` | They follow renames. The set of changed names is deleted. |
| Very many row groups | The sections of a snapshot | They are bounded for each file and shared among queries, so `tables/runs.rs` is deleted. |
| Parameter inference | `18898b89`, with the order of analysis for `UPDATE`, `MERGE` and `ON CONFLICT` | It is the later version of the same code. |
| Names of keys | The layout has those of `CREATE TABLE` and of primary keys, and the directory those of unique indexes | Each line had one of the two. `ALTER TABLE` would have dropped the first kind. |
| CSV loads | The reader decodes JSON, UUIDs and numerics, and checks other composite types as it passes their text on | Either way an error names its line. |

## Rules that `b99ac9aa` bypassed

| Rule | What was done | Test |
|---|---|---|
| Stored views are upgraded | A new view is marked. An unmarked one is respelled even if its names are bound, at a start and after each recovery. An unreadable one is left alone. | `tests/upgrades/test_views.py`, `test_versions.py` |
| Asking for a view does not stop a plan's reuse | The answer depends only on the set of views, which a reuse compares anyway. | `dependencies.rs`, `tests/rights/test_reused_plans.py` |
| A reader does not learn an administrator's name (led16) | Owners and grantors who are administrators show as `pivotwell`. `pg_get_userbyid` listed every login, since the oids of roles are consecutive. `relacl` showed grants to others. | `tests/rights/test_role_names.py` |
| A value that a scan refuses tells of no hidden row (n10) | This leaked after the merge, with no conflict. The faster scan decodes a column only for rows that earlier filters left, and reorders the filters. So an audit stopped at its first column, and a reader's condition could meet hidden rows. Below a hiding view, a scan decodes its filters' columns for all rows again. The cost was not timed. | `test_n10_…` in `tests/bugs/test_hidden_values.py` |
| No form of query meets a hidden row | `ASOF`, lookups, range joins, `PIVOT`, `UPDATE`, `DELETE`, `MERGE` and upserts were tried, and held. | `tests/test_non_interference.py` |
| A key keeps its name | `ALTER TABLE`, `DROP CONSTRAINT` and `ON CONSTRAINT` use it. | `tests/rights/test_key_names.py` |
| A `LIMIT` ends a recursion | Later rounds run a copy of the first plan. A review that adds or takes back a late fetch changes only the running one, so their columns would differ. A query with a recursion now fetches nothing late, and a window that goes round by round is not divided. This was read in the code, and no failure was provoked. | `no_column_is_fetched_late_beside_a_recursion` |

## Known issues that changed

A subquery for one first row is now a single join. So chains of `LIMIT 1` lookups (n26) and an unread item beside `max` (sql35) work.
Both remain for other subqueries, and new expected failures show that. `EXCEPT ALL` outlives its rows' holders (p18), by the fix of run5.

## What is left

- A transaction's own rows are numbered on from the count of the table's rows, for a seeded sample (gap4). Once a compaction
  has dropped deleted rows, the commit gives them higher numbers, and the sample changes.
- `has_table_privilege` and `pg_has_role` take any role's name, so they confirm a name that is guessed.
- `ON CONSTRAINT` does not find a key by the name of its unique index.
