# sql9: the items of an array in a table's column lost their order

**Found by** an independent test of an analyst's SQL.

**How it showed.** A subquery beside the items shuffled them. `row_number() OVER (PARTITION BY id)` misnumbered a quarter of 14 million legs once it spilled, though a small table was right.

**Cause.** Positions were added only behind the keys of an ordered input, and a table has none.

**Fix.** Where a call or a subquery would move the items, each row gets a number of its own (`__row_id`), and the positions follow it. So it does in `FROM t, unnest(t.a)`.

| The key of a row | Outcome |
|---|---|
| None | Not built. Right within one row, but `lag(x) OVER ()` would meet all first items first. |
| A hash of the row | Not built. It can be computed again, but equal rows are mixed, and every column would be read. |
| `row_number() OVER ()` | Not built. It gathers the table in one task, and no condition passes it. |
| A counter in each process, from a random start | **Chosen.** |

**Cost.** Such an aggregate or window holds two more `bigint`s for each item, and sorts by them. A result that has a subquery above the items is sorted. The numbers cannot be computed again, so outputs that hold them get a second copy, as those of `random()` do. The calls were of that kind already. A streaming result with such a subquery is new to it: it outlives a lost worker, but not the only one. Nothing was timed.

**Tests.** `test_sql9_…` in `tests/test_implied_order.py`, beside a test of every source, wrapper and reader.

**Second try.** An independent test of SQL and clients found sql14, sql15, sql17 and sql18. See the known issues, and [the drafted fixes](../unreleased-work.md).
