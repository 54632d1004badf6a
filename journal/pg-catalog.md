# Answering what tools ask of `pg_catalog`

Before it runs a query, a tool asks the catalog, in SQL that uses PostgreSQL's rarest corners:
correlated subqueries in select lists, `ARRAY(SELECT …)`, `regclass`, `int2vector`.

| Option | For | Against |
|---|---|---|
| `datafusion-pg-catalog` whole: its parser and rewrites, and DataFusion's own optimizer (to `e4be1b2`) | Little code, and `\dt` and `\d` worked | It replaces known queries by their text, and removes subqueries from select lists, so a new version of a tool can break or get NULLs. A second dialect, with no joins to tables. Its oids depend on the order of asking, so coordinators would disagree |
| **Its layouts and constant tables, under our dialect** | Subqueries already work. One dialect. Analysts gain what was added for the tools | We keep five live tables and their functions |

The first was judged by reading it, and was not run against SQLAlchemy or JDBC.

The hardest queries are about indexes, constraints, sequences and policies, of which there are none.
So one rule takes the place of a list of texts: a `SELECT` over a table that never has rows is dropped
before it is planned (`dialect/src/empty.rs`). It cost nothing to support `_pg_expandarray`, or
`json_build_object` over `pg_sequence`. The price is that a misspelled column in such a `SELECT` goes
unnoticed, and that its columns are all `text`.

## What the real clients found

The first run of `tests/clients` and the new function tests had 15 failures in 247. Those that were
wrong answers to analysts too, and not just missing catalog:

- `'\x00ff'::bytea` was the six characters. psycopg 2 quotes bytes so.
- In `FROM unnest(…) k`, the name `k` could mean a column of the enclosing query.

The next run found that JDBC sends every date and timestamp with its own zone's offset. A date was
refused, and a timestamp without a zone would have been moved to UTC.

## Views

A view is expanded in the syntax tree. As a DataFusion `ViewTable` it would be a finished plan, which
the dialect's respelling and its limits never see, and which pins no files. Views bind late, since a
table here is often replaced under the same name.
