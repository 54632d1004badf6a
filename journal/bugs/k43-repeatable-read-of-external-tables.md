# k43: `REPEATABLE READ` gave other rows once an external table's files had changed

**How it showed.** The same `SELECT sum(n)` gave 1 and then 3, after a file was added.

**Cause.** The snapshot knew only stored tables and views.

**Fix.** When such a transaction first reads an external table, it notes the name, size, time, tag and deleted rows of
every file. A later query fails with 40001 if it would read a file that is not among those, or one of them is gone. A
new file in a partition that it rules out does no harm.

**Tests.** `test_k43_…` in `tests/bugs/test_admitted.py` and in `tests/bugs/test_drivers.py`.

**Cost.** In such a transaction each query lists all files of its external tables, also of the partitions that it rules
out. The files count from the first read of their table, not from the transaction's first query.

**Second try.** A count, a new partition, a view, a rewritten CSV file, a cursor and a savepoint each gave 40001.
