# Stored views, when a text comes to mean something else

**The problem.** A view is stored as text. Mending [the order of joins](bugs/sql1-joins-after-a-natural-join.md), [the names of items](bugs/sql2-the-name-of-a-subscripted-column.md),
[the rank of `~`](bugs/led9-the-rank-of-a-match.md) and [`pg_catalog.`](bugs/rev3-a-table-in-pg-catalog.md) changes what such a text means. A view would have lost a column or failed to plan.
One with a list of names over `SELECT *` would have given those names to other columns in silence.

| Option | Outcome |
|---|---|
| Keep the old parser for old views | Not built. Their rows would stay wrong, and every query would carry both readings. |
| Hold each view to its columns by position | Not built. It misses names inside the view, and `*` over a natural join changes its order. |
| Respell the stored query once, when a coordinator starts | **Chosen.** |

Renamed items get their old name as an alias, a match gets its brackets, and a table of `public` loses the wrong schema. Where `*` has moved, the view is planned in both
groupings, and each name follows its column. The rows are then PostgreSQL's. The definition that users see stays as it was written.

A comment at the start of the stored query says that it is up to date, so no record has a new field. A view that needs no change is not written.

**Left.** Only the view's own columns follow a moved `*`, and not a list of names or a `UNION` inside it. A view that [relied on a subquery's key](bugs/sql13-an-ungrouped-column-of-a-subquery.md) fails until it is replaced.

`tests/upgrades/test_views.py` opens such views as the earlier program stored them.
