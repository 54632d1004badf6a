# What does a definition promise about files that others write?

## The problem

About 600 whole statements were compared with PostgreSQL 15, and some 45 odd files with what their
writers meant. Statements differed in few ways. Most of what was silently wrong lay where a table's
definition meets a file:

| File or definition | Gave |
|---|---|
| CSV lines `1,5" pipe` and `2,6" pipe` | One row |
| Spark's CSV `"a \"big\" box"` | `a \big\ box` |
| A later folder `k=007` beside `k=7` | One group |
| `NOT NULL` and `VARCHAR(3)` on an external table | NULLs, and six characters |
| Spark's `interval day to second` | A `bigint` of microseconds |
| An Iceberg equality delete whose partition fields are all void | The deleted row |

## Declared limits

| Option | |
|---|---|
| Take them as the writer's promise, as PostgreSQL's foreign tables take `NOT NULL` | Accepted and not obeyed. |
| Refuse them | Most published schemas have both, and could no longer be pasted in. |
| **Check the values that are read** | Chosen. A count of NULLs a batch, and a look at the lengths of texts. |

No plan relies on a limit, so rows that are skipped need no check. The limits travel in the metadata
of a column's field, which the catalog and a query's program already carry, and plans never see them.
The cost was not measured. A column with a length is expanded from its dictionary to be checked.

## Quotes

PostgreSQL lets a quote begin quoting anywhere, and `COPY` still does. Most other readers take a quote in
the middle of a field for a plain character, and Spark escapes with a backslash. Nothing in a file says which
its writer meant, so an external table refuses the line, and names the two options that settle it.

## Wrong guesses

- A filter on an interval's text, above a window that is partitioned by it, numbered rows otherwise than
  PostgreSQL. That looked like our pushdown. It is PostgreSQL's, which moves the filter below the window
  although `'1 day'` and `'24 hours'` are one partition.
- A declared `INTERVAL` over a file's duration was thought to work, and failed with an internal error.
  The test for Spark's intervals found that.

## Three more silent differences

| Was | Now |
|---|---|
| `real = ANY(ARRAY[0.1, 2])` was respelled as `IN`, whose constants become reals | An array's numbers keep their type, and meet a real as doubles. So do those of a column of arrays. |
| DuckDB's `infinity` in Parquet was a day of the year 5881580 | Error 0A000 when the value is read. It takes one more pass over dates and timestamps, whose cost was not measured. Nanoseconds are spared, since the same bits are pandas' last time. |
| Two `sum(random())` were computed once | Each draw inside an aggregate or a window call is numbered before planning. |

`USING` over `integer` and `bigint` still gives the former. We widened it, but then `LEFT JOIN b USING (k) GROUP BY a.k`
became an error, which is worse, so that was not kept.

## What stays

A `timestamptz` constant without a zone, in a view or a `DEFAULT`, takes the zone of whoever uses it. Both are
kept as text, and which quoted constants are instants is known only once they are typed.
