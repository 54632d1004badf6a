# One resolver of names and rights

What was built is described in [the manual](../docs/schemas.md). Paths are under `crates/`.

## The problem

An analyst could read, and nothing else. Six calls of DataFusion's `resolve_table_references`, and a seventh walk for views, each listed a
statement's tables with their own idea of a name. The one that checked rights passed every schema but `public`, so a second schema would have been open to all.

## What it is now

| Part | Where | Denies by default because |
|---|---|---|
| The directory: schemas, relations, owners, grants, members | `catalog/src/directory/` | Every use needs an administrator, an owner or a grant. |
| One walk over a query and its views | `dialect/src/views/resolve.rs`, `session/resolver.rs` | The query is planned in a state that has only what was resolved. Clippy refuses the old call. |
| Rights of changes | `Contents::authorize`, `Command::audience` | Each is a `match` with no wildcard. |

## Where the first design was changed

That design came from reading only, and had eight steps.

| It said | Built instead | Why |
|---|---|---|
| Key tables by id, with the id as text in `tables.name`. | `TableDefinition::name` stays the key, and is the full name: `t` or `ann.t`. Grants and views refer to relation ids. | Plans, messages, keys and the sandbox's cache all go by that name. With one flat namespace they stayed as they were, and no plan has two tables of one name. The cost is that a rename rewrites the table's row. |
| An `Authorized` token, and an `Edit::Require` for each. | Each edit follows an `ActAs`, and applying it checks the rights. | A commit applies its edits again, so it checks them again, and no statement can forget to. |
| Take a role's id before the commit. | Edits name roles and relations by their resolved names. | An id may then change at the commit without harm. |
| Four relational tables. | One table of JSON records, under the users' counter. | Users and rights load in one transaction, and a new field needs no migration. |
| Load directory, tables and views together. | The directory records the id of each table and of each view's query. A reader that finds another id resolves again. | An `INSERT` changes its table's row, and must not reload the directory. |
| Temporary relations in an overlay of the session's. | An ordinary schema whose name has its coordinator's id, and a sweep. | Their files need rows, replicas and repair anyway, and a dead coordinator's must be found by others. Each costs a commit. |
| Record the columns that the binder uses. | A column that was not granted is replaced by a marked NULL before binding, as a view's lost column is. The binder refuses the mark. | A use that the binder misses then shows nothing. It needed no column ids. |
| The table server authorizes each pin again. | Not built. | The sandbox runs the resolver, as it ran the old check. It contains crashes, and is no barrier against code that runs inside it. |

`ALTER TABLE` for columns and keys writes the table again. That reuses the checks of `INSERT` and the conflict rule of `CREATE OR REPLACE`, and takes as long as
copying the table. Changing only the catalog, by the column ids that files now have, is open.

## What testing found

`tests/rights/test_histories.py` sends random statements of four users to both Pivotwell and PostgreSQL 15. It compares each SQLSTATE or answer, the owners and
`relacl` after each change, and `has_…_privilege` for every role. Where a statement has two faults, either may be reported. It corrected three guesses:

- `DROP OWNED` does not remove every grant of the role. It runs `REVOKE ALL` as the caller, and so can be refused. The first version let any member strip a group's grants.
- A grant option on a table does not allow giving one on a column.
- A grant option for `PUBLIC` is an error even if the caller could grant nothing.

Thirty fresh seeds at the end found two more bugs: `DROP OWNED` left the role in others' default privileges, and changing a column needed `SELECT`.
They also showed that PostgreSQL lets a former member keep a role that they have set. That difference stays, and the histories now avoid it.

Three hazards of renames were found by reading, and have tests: a renamed table looked dropped to `tables::save`, keys were checked again under the old name, and
rows added between a rename and the drop of the old table would have gone with it.

## Cost

`benchmarks/many_analysts.py` gives each analyst ten relations. These are medians of 21 in ms, from the barely optimised `quick`
program, on a machine with a load of two to four times its cores. They show the growth, and not the speed.

| Sandboxes get | Analysts | `CREATE VIEW` | Next `SELECT` | Later `SELECT` | `INSERT` | `GRANT` |
|---|---|---|---|---|---|---|
| The whole directory, two runs | 1 | 55, 51 | 35, 31 | 33, 29 | 68, 61 | 24, 29 |
| | 100 | 257, 276 | 121, 127 | 34, 36 | 75, 77 | 104, 109 |
| What has changed, one run | 1 | 35 | 25 | 22 | 41 | 15 |
| | 100 | 132 | 58 | 21 | 40 | 66 |

The last run had an easier machine, as its later `SELECT` shows. Against that column, sending only changes took the next `SELECT` from 3.5 times to 2.7.
The guess that sending was most of the cost was wrong.

A query costs the same at any size. A change does not: each coordinator still loads the whole directory after it, and replicas get all of its rows.
Loading only the changed rows, as the tables' registry does, is the next step. 600 analysts were not measured.
