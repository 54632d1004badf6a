# sto14: a transaction that exported a table and dropped it lost the rows that came between

**Found by** reading what a commit checks, and then reproduced with two sessions.

**How it showed.** `BEGIN; COPY t TO 'f.csv'`, another session's confirmed insert, and `DROP TABLE t; COMMIT`. The new rows were in no table and no file.
So it was after a `SELECT` or a cursor, and for `CREATE OR REPLACE`. After `INSERT … SELECT` the commit already failed.

**Cause.** Only a write noted the tables that it had read.

**Fix.** Every query of a transaction notes the revision at which it read each stored table. A commit that takes such a table away fails with 40001 if it has gained rows since, or is another by now.
The notes are no edits: the file and the client keep their rows through a rollback to a savepoint.

**Which read counts.**

| Option | Why not |
|---|---|
| The first | Drivers open transactions unasked. A script that counts a table, waits for its load, moves it and drops it would fail each time. |
| The last | A count after the export, or an export in several parts, would hide the rows that the first query missed. |

So the first counts, with two exceptions. Any later read stands in for a query of one short row, such as a count, and a query without parameters stands in for its own earlier run.
`ANALYZE`, `EXPLAIN` and the check of keys hand out no rows, and count for nothing.

**Not covered.** A Flight SQL transaction that has only read goes on after a reconnection, without these notes. To fail it would fail every reading ADBC connection at a coordinator's restart.

**Tests.** `test_sto14_…` in `tests/bugs/test_confirmations.py`, with the transactions that must still commit.

**Cost.** PostgreSQL commits some of these transactions, and loses the rows. Here they must run again. A query takes one more lock in memory. Not timed.

**Second try.** It found [sto16](sto16-a-later-read-erased-an-export.md), which narrowed those exceptions.
