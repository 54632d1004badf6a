# n51: `array_agg` of a series under `GROUP BY` had another order than PostgreSQL's

**Found by** a comparison of 264 queries with PostgreSQL ([the runs](../test-runs.md)).

**How it showed.** Two queries differed, and only one was looked at. Their texts were not kept.

**Cause.** In that one, PostgreSQL had lost the order: it grouped by a sort, which is not stable. A search for cases in which ours is lost found only [sql4](sql4-order-in-a-materialized-query.md) and [sql9](sql9-the-items-of-a-column.md).

**Fix.** None of its own. Groups are now held to the promised order for every source and wrapper, with no referee but explicit positions. The test of the plain series passes on the earlier program too.

**Cost.** None.

**Tests.** `test_n51_…` in `tests/test_implied_order.py`.
