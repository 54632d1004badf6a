# k2: a call that ended in an error had kept its earlier writes

**Showed.** `DROP TABLE t; CREATE TABLE t AS SELECT 1 / 0` lost `t`. A failed `executemany` stored its first rows.

**Cause.** There was no implicit transaction over a text, a pipeline or a call.

**Fix.** Every statement runs in a transaction, which outside `BEGIN` commits at the end of the text, at `Sync`, or at the
end of the Flight SQL call or the console's script. The protocol says whether a statement is the last, so that one which
is alone can run again after a conflict. A Flight SQL call that has changes and ends with a query reads that query's first
16 MiB before it commits. An error after those comes too late to undo them.

**Tests.** `test_k2_…`, and in `tests/test_transactions.py` the pipeline and the Flight SQL call.

**Cost.** An `Execute` that no message follows waits 250 ms for one before it runs.

Until it commits, a batch of inserts has a file for each, and every check of keys read them all. So a transaction now merges its own
small files once it has 32 of them.

**Second try.** After an `INSERT` in one text came a query and a `COPY` that fail at their last row, a cursor, `EXPLAIN
ANALYZE`, a timeout, a bad `set_config` and a syntax error. None kept the row.
