# What the history says of a write

**Problem.** After `INSERT INTO t VALUES (4); SELECT 1/0` the console listed the insert as `finished`. And a table of 1,200,000 rows showed 8 rows, and an insert of two showed 1.

## Rollbacks

| Option | Result |
|---|---|
| Keep the row `running` until the transaction ends | Breaks the promise that a query's row is complete when its client sees it end. |
| A new state, `rolled_back` | Programs rely on the five that there are. |
| Turn `finished` into `failed`, with 40000, at the rollback | Chosen. The console shows it as "rolled back". |

A transaction holds the terms of its finished writes. A rollback, a savepoint, a refused commit or a dropped session records them, in the recorder's next batch. They are taken out before a commit is tried, and put back only if it is known to have failed, so a write that committed is never called rolled back.

**Cost.** A commit does no more than before. A rollback with writes waits for one synced batch, for at most 3 s.

**Open.** The list is in memory, so a coordinator that is killed leaves its uncommitted writes `finished`. The fix needs a mark in the catalog that the commit clears, and a sweep when a lease ends. `tests/test_history_of_writes.py` has a test that is expected to fail.

## Counts

A write's result is the list of its files, and that is what its scheduler counted. The session meant to report 0, but the history keeps the greatest count that it has been told, so the files won.
To report 0 everywhere would be true to the column's name, and tell the user nothing. So `rows_streamed` of a write or an export is now the rows in its files, also while it runs, as `rows` is in PostgreSQL's `pg_stat_statements`. The metric of rows sent to clients leaves them out.

**Second try.** A rollback of 600 inserts marked all 600. With the catalog's server down at the first insert, the `COMMIT` or the `ROLLBACK`, and after a broken connection, the history agreed with the table for all 12 writes. A commit whose answer is lost was only read.
