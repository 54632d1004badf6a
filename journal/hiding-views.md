# How does a view hide rows from a planner that reorders everything?

A view was planned as if it were written out. So its reader's conditions went down to the scan, below the
join that dropped the hidden rows, and `CASE WHEN id = 2 THEN (name || salary)::int END = 1` printed one in
its error. `EXPLAIN ANALYZE` counted them, and `pg_views` and `system.tables` showed the rest.

## Keeping expressions out

| Option | |
|---|---|
| Blank the errors' words | `1 / (salary - 5000)` answers a question by failing at all. Done as well, for the view's own expressions. |
| Compute the view first, always | A lookup through a view would read the whole table. |
| Teach each pivot about barriers | Every present and future rewrite would have to be right. |
| Mark a filter on the view as volatile | The planner would not pass it. But its stage would count as unrepeatable, and need second copies. |
| **Let only what cannot fail in, and put a computed column on top** | The planner already takes such a column for the end of a tree of joins. It needed no change. |

The column is added only if something under the query's joins and filters can fail. Otherwise there is nothing
to keep out, and the view's joins are reordered with the rest. It is added even if that something reads another
table: an empty scan inside the view prunes its neighbours, and so decides whether they get to fail.

We already had a list of functions that cannot fail, for moving filters. It is too kind for this. `replace` and
`concat` are on it and fail for a result that is too large. A bad pattern counts as wrong for every row, but under
`CASE` only some rows reach it. So the barrier has its own short list.

## Plans and counts

A plan's shape is made from statistics of hidden rows, and each pivot from counts of them. Blanking the numbers
would leave the order of the joins and the number of pivots. So all of it is withheld from the query's user, by one
flag in the history that is written before the query starts. The log itself is as complete as ever.

## Found on the way

- A harmless `grade = 5` becomes `grade::int = 5` inside a view that casts the column, and took that cast below
  the view's join. Below a barrier, a predicate now stops at any expression that can fail.
- Results that are computed once are found by an alias, `__once_…`, and so is the barrier. A reader who wrote such an
  alias could have been handed a `WITH` query from inside a view. Both prefixes are now refused.
- The estimator tried the reader's conditions on the catalog's sample, which has hidden rows.

## Not hidden

Time, and the cluster's totals. PostgreSQL's `security_barrier` leaves time open too.
