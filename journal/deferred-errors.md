# Errors that travel with their rows

A plan computes much earlier than its query says: a subquery for all of its table, a derived table's items before its joins,
a view's conditions before the join that hides rows. So it raised errors that the answer did not need (q49, q53), one of which
told of a hidden row (x21). And where it took care not to, it could not reorder its joins (a18).

`crates/dialect/src/deferral.rs` rewrites an optimized plan so that such an expression is only *attempted*. If it fails on a
batch, the batch is halved until the rows that fail are alone. Their errors go into a column, as text.

| What fails | What goes on | Who raises the error |
|---|---|---|
| An item below a join, or below a `CASE` that reads it | NULL | Whatever reads the item. |
| A condition in a correlated subquery, or in a view that hides rows | The row | The top of the subquery's join, or of the view. |
| An operand of an aggregate or a window there | The result, without that row | Whatever reads the result. |
| A condition of an inner join above other joins | The row, wherever the planner tests it | A check in the written place. |
| A key of a join | Nothing: the row finds no partner | A copy of the joins, for such rows alone. |

A plain condition on one table is still tested in its scan, as in PostgreSQL, since files are skipped by it. It now comes after
the conditions that cannot fail.

## Keys

| Option | Why not |
|---|---|
| Compute the key for all rows of its table | That raises errors of rows that an earlier join drops, which it did not before. |
| Drop the rows whose key fails | A join on `code::int` would leave out bad codes in silence. |
| Let them match a made-up row on the other side | That row fails every other key and condition of its side. |
| Make the join an outer one, and filter it | Its sides could then no longer be equated with a third table's, or filter each other. |
| Join those rows apart, with the equality as a plain condition | **Chosen.** There usually are none, so their joins are pruned. |

The copy reads the key's table a second time, and may start the scans of the others. So it is made for at most two keys, or else for eight of their items in a view that hides rows, and
only of joins of tables, unless a view hides their rows. A key that can only overflow gets one only if it would keep a join in its place.

## What is left

- Where no copy is made, a key that can fail is computed as before: for all rows of its side, after the joins below it.
- Errors pass a sort, a limit and `unnest` only in a correlated subquery or a view that hides rows. None passes a recursion, or
  comes from a key of grouping sets or from an expression that draws.
- A row that fails costs some microseconds, since it is evaluated alone. None of this was timed.
