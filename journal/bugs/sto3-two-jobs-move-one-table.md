# sto3: two jobs that moved a table's rows both committed

**How it showed.** Each copied `staging` into `archive`, and then ran `DROP TABLE IF EXISTS staging; COMMIT`. The rows were doubled.

**Found by** an independent test of stored tables and the catalog.

**Cause.** A name that was gone was left out before any edit was made. So the transaction's read of that table never became a precondition.

**Fix.** Every name gets its preconditions. Only then does a drop that finds nothing become `Edit::Idle`. The second job gets 40001.
A write now also notes the views that it reads, so the same holds for `DROP VIEW IF EXISTS`.

**Cost.** None.

**Considered.** To keep the drop as an edit would take a table that another makes under that name before the commit, or would need a conflict where PostgreSQL has none.

**Tests.** `test_sto3_…` in `tests/bugs/test_confirmations.py`.
