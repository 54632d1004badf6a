# Attaching a catalog, and loading each file once

A new user needed one statement by an administrator for each Iceberg table. Loading a folder twice doubled it, and one bad row stopped a load.

## Attached catalogs

| Option | Verdict |
|---|---|
| Resolve `catalog.namespace.table` at the catalog for each query, as Trino does | Not built. Grants, views, policies, statistics and `pg_catalog` would each need a second kind of table, and BI tools know one database. |
| Keep an external table here for each table there | Chosen. Everything above works unchanged. A query still asks the catalog for its snapshot, so only the list of names can be stale. |

Staleness is bounded in three ways: a name that is not found is asked for, the names are listed every minute, and `REFRESH CATALOG` lists them now.
The danger is a drop for a false absence, which loses grants. So a refused listing drops nothing, and only a table that was here before the listing began can go.

The `iceberg-catalog-rest` client went. It showed a status and `Retry-After` only in an error's text, which we parsed, and only for loading a table.
It never renews a token, and its commit type cannot be built outside the crate, so it cannot replace a table. Its message types stay.
The first version counted throttled tries as failures, so one dropped connection after three 429s failed the statement.

## New files

| Where the record of files lives | Verdict |
|---|---|
| In a table that the user names | Not built. It needs no new storage, but `TRUNCATE` or `RESTORE TABLE` of the target would leave it wrong, and the next load would silently skip files. |
| In the catalog, by the table's id | Chosen. A new id forgets, `UNDROP` remembers, and a rewrite or a restore inherits as of a revision. The primary key decides a race, and the loser runs again. |

Snowflake reloads a changed file, and Databricks skips it. One doubles rows and the other loses them, so we fail and name the file.
A plain load goes by position if all its files have one header. With one new file at a time that would swap columns silently, so a load of new files goes by name where it can.

## Bad rows

A record is bad exactly if the ordinary decoder fails on it. A batch that fails is cut in sixteen, down to single records. That keeps one decoder and one set of messages.
Bad rows are a second write from the same files, in the same transaction, so they are exactly once for free. One pass would need a task with two outputs.
The first run found that two loads which both create the table of bad rows failed with 42P07, and that the survey of JSON keys stopped at a bad line before the load began.
