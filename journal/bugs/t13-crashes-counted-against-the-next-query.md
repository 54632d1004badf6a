# t13: a test counted one query's crashes against the next

**How it showed.** On a loaded machine `test_a_crash_on_every_worker_costs_the_others_nothing` found 11 crashes, where a query may cause 10.

**Cause.** It counted the lines that the logs had gained since the last query ended. Two were of that last query, whose tasks
crashed on a slow worker after it had failed. The two queries had caused 7 and 9.

**Fix.** The test counts by the query that each line names, and at its end, so late crashes now count against their own query.
The limit is the same.

**Review.** Another reader found it as strict. It does not bound how many different queries crash.
