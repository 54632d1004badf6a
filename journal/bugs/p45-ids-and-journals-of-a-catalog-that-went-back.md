# p45: a catalog that had gone back could still give out an id again, or keep old journals

**How it showed.** One backup was restored twice, and the first query had the same id both times. A backup that was copied into
place kept the journals of the queries that had run during it, and so did an old catalog that was recovered or accepted. As in p38, a client
could have been given another query's rows, or pages from half a journal. No wrong row was seen.

**Found by** a developer, while going over the fix of p38.

**Cause.** Only `restore` forgot the running queries, and it always skipped the same number of ids.

**Fix.** Every copy of the catalog is made without journals, and `RECOVER` and `ACCEPT CATALOG` delete them. At each of these the ids go on
from the clock, in steps of 0.1 ms, which is faster than any cluster uses them.

**Tests.** `test_p45_…` in `tests/bugs/test_recovery.py`.

**Cost.** From then on an id has 14 digits.

**Left.** A file that is put back by hand, and lacks no change to a table, a view or a user, is the latest for all that any node knows.
It gives out the ids since it was copied again.

**Second try.** One backup was restored three times, and the ids rose each time. Those of 14 digits worked in pg_stat_activity and CANCEL QUERY, from
another coordinator.

**Mended later:** [p50](p50-a-catalog-put-back-by-hand.md).
