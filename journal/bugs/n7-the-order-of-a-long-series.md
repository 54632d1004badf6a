# n7: a long series came in any order

**Found by** the fixer of [q140](q140-an-aggregate-of-rounds.md), which left it.

**How it showed.** `WHERE g % 7 = 0 LIMIT 3` of three million began at 2,250,003, and the client got the slices as they ended.

**Cause.** Slices were spread over the series, and a sort would have held back the first row of an endless one.

**Fix.** The planner knows a series' order. For the client its slices run and are released in that order, as those of a sort are. Under a limit each slice keeps its first rows, and only the slices before the first unfinished one count as enough.

**Cost.** A slow slice holds back those after it. A query's tables have one more field.

**Past a subquery** only a sort of all rows keeps the order. It is made for a client if the series has up to 2³² items, since nobody reads all of a longer one.

**Under a limit** that sort is always made, as a top-N. To have it alone would make the search for a first free id wait for two billion rows. So the early end now passes
broadcast joins that the series probes: the slices are ranges of it, the first ones short, and the leading slices count as enough. That is decided for each stage as it is launched, since a
pivot may have put another table first. Then, or if the other side is too large to broadcast, the whole series is read.

**Tests.** `test_n7_…` in `tests/test_implied_order.py`.
