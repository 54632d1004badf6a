# p38: a restored catalog gave out the ids of queries again, and kept old journals

**How it showed.** In a second try at p30. After a restore a new query had the id of one from before the loss. The restored
catalog also had the journal of a query that ran during the backup. A client that came back for the rest of its answer
could have been given another query's rows, or pages made from half a journal. No wrong row was seen.

**Cause.** p30's fix knows that a catalog has gone back only by PostgreSQL's timeline.

**Fix.** `restore` deletes the journals, and skips ten million ids.

**Test.** `test_p38_…` in `tests/bugs/test_recovery.py`.

**Cost.** The ids of queries leap at a restore.
