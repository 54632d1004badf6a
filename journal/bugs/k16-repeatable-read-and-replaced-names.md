# k16: `REPEATABLE READ` read other rows after a view or a table was replaced

**Showed.** The same `SELECT` gave other rows after `CREATE OR REPLACE VIEW`, or after a view had taken a table's name.

**Cause.** The snapshot had only the row counts of stored tables.

**Fix.** It has all tables and views, and the revision. A query fails with 40001 if a view that it reaches is not what it was,
if a table that it pinned has another id, or if that has gained rows. A text of several queries is held to one snapshot too,
if the session's default asks for that.

**Tests.** `test_k16_…`, and `test_a_repeatable_read_is_not_failed_by_a_view_that_it_does_not_read`.

**Cost.** Each statement of such a transaction sends the snapshot's views to its sandbox.

**Second try.** Rows were added, and a table or an inner view replaced, under a query, `EXECUTE` and a cursor, after a
rollback to a savepoint. Each gave the old rows or 40001.
