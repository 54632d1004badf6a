# a17: four seeds of the simulator fail its checks against thrash (open)

**Shows.** Seeds 8019398, 8037629, 8059201 and 8122922. In the first a join goes from broadcast to shuffle three times.

**Cause.** Not diagnosed. It may be the planner's or the judge's. No fix has been tried.

**Test.** `a17_no_join_thrashes`, which is expected to fail.
