# k1: a transaction that never committed still dropped tables and added rows

**Showed.** A failed `to_sql(if_exists="replace")` left an empty table. `BEGIN; INSERT` and a lost connection kept
the row, and others saw it at once. After an error, later statements ran and `COMMIT` succeeded. This is also s10.

**Cause.** Each change committed by itself. A transaction held only settings and cursors, and had no failed state.

**Fix.** Every change is an edit (`catalog/src/contents.rs`), which is applied in memory to tables, views and users.
A transaction has its own handle on the catalog, which shows its edits over whatever has committed. Its commit applies
them again inside one transaction of the database, and saves the difference. Its files belong to writes that stay
open until then. An error fails a block, and savepoints cut the list of edits. If others have added rows to a table
with keys, the commit checks the keys again by a query, so writers of different keys do not fail each other.

**Tests.** `test_k1_…`, `test_s10_…`, and `tests/test_transactions.py`, which also compares random interleavings with PostgreSQL.

**Cost.** A new table takes one more small write to the catalog, for its id, and each change a small read. A commit of
several statements asks the holders of its files once more. Nothing waits for a lock, so where PostgreSQL would wait
the later commit fails with 40001. No format has changed.

**Tried.** Failing a Flight SQL block at any error broke ADBC's default mode, where one mistyped query then barred
all others (`test_errors_have_their_code_and_hint`). A block that the driver opened now goes on reading after an
error, for as long as it has no changes.

**Checked.** One run of `tests.checker.writes.transactions`, with 400 statements and 20 faults of 14 kinds, broke no promise.

**Second try.** Fourteen pairs of conflicting changes at two coordinators, 90 inserts with savepoints beside those of
another, six writers racing for keys, and an emptied worker in mid-transaction lost and doubled nothing. A demoted
administrator could still commit (x17). A view that is made while another transaction drops its table is left without
one, and fails when it is read.
