# The order of rounds and series

**The problem.** PostgreSQL yields a recursion round by round and a series in its order, and its users count on that. Here a subquery becomes a
join, and each round and each slice is read by a task of its own. So `string_agg` over a recursion that counts to 12 gave `1,5,10,11,12,2,…`
([q140](bugs/q140-an-aggregate-of-rounds.md)), and a `LIMIT` beside a subquery skipped rounds ([a33](bugs/a33-a-subquery-beside-a-recursion.md)).
`SELECT * FROM generate_series(1, 3000000) LIMIT 3` began at 2,250,001.

| Option | Outcome |
|---|---|
| Pin each join above a recursion as a broadcast, with the recursion as its probe side | Not built. The other side may be too large, and no pivot would be left. |
| Count the rounds in a column of the recursion itself | Not built. `UNION` would compare that column, and every step would have to carry it. |
| Carry the number of the round as a key, as those of sorted subqueries are | **Chosen.** No pivot can change an order that is data. |

`crates/dialect/src/typing/order.rs` adds the keys. The planner already had a column for the round, which a projection can now read.

**A limit must end an endless recursion,** though it now stands above a sort. The earlier rule was to stop everything once there were enough rows,
which is right only while one round at a time is on its way. Behind a join several are. So with enough rows no further round is begun, and those that
have begun are finished.

**On the coordinator** rows are counted in the place of rounds. The first version made `row_number() OVER ()` of an endless recursion wait for ever,
where it had streamed. A sort or a window's order is now dropped there if nothing has moved the rows.

**A series** gives its key to every aggregate that sees order. Under a `LIMIT` it is sorted, and if nothing filters it, only the rows that are taken
are made. PostgreSQL was no referee for groups at first: it sorts them, and its sort is not stable. The tests turn its sorts off.

`mode` and `percentile_disc` are an `array_agg` inside, which took that key too, and then no longer spilled. They now drop it.

**Cost.** `array_agg` and `string_agg` over a series or a recursion hold a key beside each value, and sort each group. A result that joins a recursion
is sorted, so it begins only when the recursion has ended. A condition under a `LIMIT` meets all rows of a series of 100,000 to a million.
None of this was timed. Two more costs were taken out in the [second try](bugs/a33-a-subquery-beside-a-recursion.md).

**The key counts against the size of a row.** `array_agg(v)` over two million integers failed with 53200 on 256 MiB, because each value had the
series' `bigint` beside it. Emitting the partial lists in portions did not help: the final list is as large. A series of integers is now its own key.
A list of other values still needs up to three times its former room, so `string_agg(v::text, ',')` over a million rows fails there, where it answered.
That is [a23](bugs/a23-a-giant-total-beside-small-groups.md)'s limit, met sooner.

**Since then,** [a long series](bugs/n7-the-order-of-a-long-series.md) and [the items of a column](bugs/sql9-the-items-of-a-column.md) keep their order too.
Rows of one round have no order on workers.
