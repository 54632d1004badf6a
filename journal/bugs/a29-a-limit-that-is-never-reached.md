# a29: a LIMIT that could not be reached let two faults end a query

**How it showed.** Seeds 6009853, 6015149, 6025857 and 6071515 of the simulator ended in 40001 after rows had streamed. Their limits were far
above their tables' rows, so nothing could have come out differently. The judge had come to excuse any query with a limit.

**Found by** its fixer, on [taking that excuse away](../suspicions/recovery.md#the-simulators-judges-read-again).

**Cause.** Every stage with a limit counted as unrepeatable.

**Fix.** It is repeatable if footers or commits show that fewer rows can come to the limit. That holds only through filters and projections: after
a join, or over a file whose rows are not known, a limit still counts as one that may be reached ([p18](p18-random-rows-lost-twice.md)).

**Test.** `a29_…` in the planner's and the simulator's tests. The limits of the simulator's shared subplans thereby became repeatable, so `a10_…` now
reads twice a limit that is reached, under one strike.

**Cost.** None. Such a stage no longer waits for second copies.

**Second try.** 297 queries with limits below, at and above their rows, over Parquet, CSV, stored tables, unions, views and joins, with one to three of
three workers killed. No row was doubled or lost. 25 ended in 40001, all after two kills or more, and none had a limit beyond the rows of a counted
table. Iceberg was not tried.
