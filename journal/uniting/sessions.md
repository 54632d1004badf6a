# Uniting the coordinator's sessions: statements, writes and commits

`18898b89` had the rules on commits, and `b99ac9aa` the DDL, changes to rows, gathered inserts, uploads and the plan cache.

## Decisions

| Thing | Kept | Why |
|---|---|---|
| Keys in doubt | Both | The catalog first asks whether newer rows can clash. Only then does a commit take a turn and check by a query. A gathered group that may clash falls apart, and each member does so alone. |
| `CREATE INDEX` | That of `b99ac9aa` | It is recorded, and a unique one is a key. It now also takes `INCLUDE`, `WITH`, collations, operator classes and any method, as `18898b89` did. Unlike there, a name that is taken is an error. |
| Log of changes | Both, from one list of events | `audit.rs` yields the lines about users and rights. Drops and replacements are the difference between the directory before and after, so a rename hides none. They are written after the commit. |

## Rules that `b99ac9aa` bypassed

| Rule | What was done | Test |
|---|---|---|
| Rights are a premise | Each gathered insert names its author. A load of the servers' files rests on its author being an administrator. | `test_no_kind_of_write_that_waits_…` in `tests/bugs/test_lock_outs.py` |
| Lock-outs end sessions | The catalog counts `NOLOGIN`. | `test_nologin_…`, there |
| Exports check rights and proof last | The gateway's publication begins after both. The check goes by the role that is set, as do those of `ALTER WORKER` and `ACCEPT CATALOG`. | `test_an_export_through_a_gateway_…`, there |
| Drop no unseen row | A reused plan notes its reads, and a gateway saves them. | `tests/test_prepared_plans.py`, `tests/bugs/test_confirmations.py` |
| After an effect, only 08007 | An answer knows that it follows a commit, as that of `RETURNING` does. | `tests/test_failing_calls.py`, and the protocols' own tests |
| No new NUL | A write names the columns that get new values: those that an `UPDATE` sets or `ALTER TABLE` adds, none for a compaction, and otherwise all. | `test_cli37_…` in `tests/bugs/test_kept_values.py` |

One switch for the whole write would not do for NULs. On, no `UPDATE` could change a row in which an earlier version had stored one.
Off, `UPDATE … FROM` an external table stores new ones. No archive of an earlier version has such a row, so only the refusals have a test.
That an old NUL outlasts `UPDATE`, `MERGE`, `ALTER TABLE` and `VACUUM` was tried once, on a build whose `ADD COLUMN` still let one in.

## Fixes that were dropped at first

Their own tests found both.

- **rec25.** `b99ac9aa` pins tables by id, so an administrator's query seemed to need no second look at the catalog. But an external table and a stored one
  are pinned at two moments. The look is now skipped only for a query of one table, which keeps it out of most lookups.
- **sto3.** `DROP … IF EXISTS` resolves its names first, and a missing one made no edit. It now rests on what the transaction's writes have read under that name. So does `DROP SCHEMA IF EXISTS`.

## A sum, a short read, and a drop

Any later read stood in for a query of one short row. So after `SELECT sum(n)` and another's insert, `SELECT 1 FROM t LIMIT 1` or an unfetched cursor
let `DROP TABLE t` take a row that nothing had seen.

A table now has two notes, its first read of rows and its first summary. A later query moves the second only if no limit, filter or inner join stands between the table and
its answer, and only once the history says that it has finished. A write that reads the table still stands in, since it has its own premise.

The cost: a transaction that polls a filtered count while a load runs, and then drops the table without reading all of it, gets 40001.
The tests are `test_a_read_of_some_rows_…` and `test_a_finished_read_…` in `tests/bugs/test_confirmations.py`.
