# How is a double count noticed?

**The problem.** `shipments JOIN contracts USING (customer_id)` turned 78 million of revenue into 1,224 million, and nothing said so.

| Option | |
|---|---|
| Judge by declared keys | Most tables have none, and a filter can make a join one to one. |
| Compare a join's rows out with its rows in | Dropped rows hide repeats, and it cannot tell that the copies go to different groups. |
| Carry each row's identity to the aggregate | Exact, but eight more bytes in every shuffle. Not built. |
| **Count copies inside the join** | Chosen. A join knows the row numbers of both sides. |

A term of a `sum` or an `avg` is traced to its columns. A join watches it if only one side has those, so a product of two sides is not watched there. Copies of a probe row lie side by side,
and copies of a build row are found in a bitmap. Where the other side still has a column that can tell copies apart, such as a group's key or a later join's, up to 4,096 pairs a task are hashed with those columns.
A side that was grouped early has its repeats in its weights.

We prefer a miss to a false warning, since the setting can make it an error. It misses:

- copies of a build row that all fall into different tasks of a broadcast join;
- copies that differ in the key of a later join with a filtered table, or a table of whose columns there are no statistics to show that its groups are wide;
- a third table that is joined to one factor of a product before the other is, and repeats the other;
- a term that combines a plain value with an aggregate's, which is taken for an allocation such as `fee / count`;
- sums in windows, and joins inside a `WITH` query that is computed once for several readers.

It warns of `sum(i.price)` over order lines, although each line may stand for one unit.

No query of TPC-H warns at scale 2. Its processor time is 15.94 s with the check and 15.95 s without, summing each query's least of four runs of an unoptimised build.
Of TPC-DS only query 77 warns, for its cross join. Nobody who has not seen the rule has tried it yet.

## Where rows are hidden

The check was off for a query of a restricted view or under a row policy, so `error` let every sum pass. Now it refuses any sum that would have been watched, with 0A000.

To run the check behind the view's barrier was not chosen. What it misses depends on the plan: which side is built, and how the tasks are cut. The plan depends on the hidden rows, so a reader could
search for their number with tables of chosen sizes. Only the exact check, which carries each row's identity, would tell nothing.
