# g5: a new column undid a confirmed `ALTER TABLE`

**Showed.** `ALTER TABLE t SET (row_count = 5000)` was confirmed while a query listed `t` and found a new column. Afterwards the count was 1.

**Cause.** `revise_columns` stored the statistics that the query had pinned.

**Fix.** It is given a function, which the commit applies to the table as the database has it then. Iceberg's columns go the same way.

**Test.** `test_g5_…`. **Cost.** None.

**Second try.** New columns were found inside transactions, beside an uncommitted `ANALYZE`, and across rollbacks. A
rollback to a savepoint lost a column of a table that the transaction had made (k30). The rest held.
