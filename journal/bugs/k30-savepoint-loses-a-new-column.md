# k30: a rollback to a savepoint lost a column of a new external table

**How it showed.** A transaction made a table, a new file gave it a column, and `ROLLBACK TO` took that back.
`SELECT *` then read the file without the column.

**Cause.** The file's footer was still remembered, and only new footers are looked at for columns.

**Fix.** A rollback forgets the footers of each table whose definition it changes.

**Test.** `test_k30_…` in `tests/test_transactions.py`.

**Cost.** None.

**Second try.** A column that arrived under a savepoint was read after `ROLLBACK TO`, `ROLLBACK` and `COMMIT`, of a
table made in the transaction and before it.
