# SQL and tools that analysts bring

First users brought statements from PostgreSQL, DuckDB, Snowflake and Trino, and many were refused with the names of Arrow's types.

- **A borrowed function is a macro over ours** wherever it can be, so it needs no kernel, and inherits zones, NULLs and pushdown.
- **A name with two meanings is refused**, with a hint to a call that has one. `regexp_extract` without a match is NULL in Trino and `''` in DuckDB.
  `date_diff` counts whole units in Trino and boundaries in DuckDB, so it answers only where both agree. A setting for the dialect would
  make a view's meaning depend on its reader.
- **A column wins over an alias** of the same name, so no statement that PostgreSQL accepts changes its meaning.

`tests/everyday` compares with PostgreSQL and DuckDB. Snowflake and Trino were not run: their statements are compared with translations made by hand.
The statements were written along with the functions, so they show that those are right, and not what share of a newcomer's statements work.

A model later wrote 199 report statements without looking at the list of functions. It had read the brief for this work, so it was not a true newcomer.
On `babb14cd`, 186 ran (93%, for an aim of 95), and all of those agreed with their referee: 137 of 139 in PostgreSQL's dialect, and 49 of 60 in DuckDB's. They are now tests.
The others were refused: `WITH TIES`, `daterange`, `dayname`, `regexp_extract`, `regexp_matches` as a condition, `len` of a list, lambdas, `//`, the `PIVOT` statement,
bare `SEMI` and `ANTI JOIN`, `printf` and `yearweek`. We added none of them, since that would raise this sample's share and hardly the next one's.

## Tools

`tests/tools` runs dbt, psqlODBC, ibis, pgcli, ADBC's driver for PostgreSQL, node-postgres and pgx as real programs. dbt is 1.11, since the
newest release downloads from GitHub while it is installed. DBeaver, Metabase, Grafana and Npgsql were not run. `catalog_queries.sql` has queries of the kinds that they send, written from memory.

## `CHECK` and materialized views

- **A check wraps one of the written values.** As a filter it could be moved below a join, and fail for a row that is never written.
  It is kept as SQL, and a renamed column is renamed in that text. A table with checks gathers no inserts.
- **A materialized view is a table and a hidden view**, linked in the directory. So its query follows renames and has its owner's rights as any view's does,
  and its rows are stored, granted and backed up as any table's are. `REFRESH` is a refill, like `TRUNCATE`.
- **`CASCADE` spares another user's materialized view.** It has data of its own, which a view has not.
