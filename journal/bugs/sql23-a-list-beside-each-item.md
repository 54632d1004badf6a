# sql23: a materialized query stored each list beside each of its items

**Found by** the test of implied orders under faults, as it was written.

**How it showed.** 40,000 items of four series in a query `AS MATERIALIZED` filled 4.7 GiB of disk, and failed with 53100.

**Cause.** A shared subplan is stored with all the columns that it yields. Lowering leaves out a projection that computes nothing, so the list that had been unnested was still among them.

**Fix.** A shared subplan is cut down to its own columns.

**Cost.** None.

**Test.** `test_sql23_…` in `tests/test_implied_order.py`.
