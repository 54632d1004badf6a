# sec17: the log named drops that were rolled back, and no replacement

**Found by** an independent test of the fix of [n13](n13-who-dropped-a-table.md).

**How it showed.** `BEGIN; DROP TABLE b; ROLLBACK` logged `dropped`, and so did a drop of nothing. `CREATE OR REPLACE` logged no line.

**Cause.** Three statements each wrote their line as they ran.

**Fix.** The commit writes the lines, from the transaction's edits (`session/transaction/log.rs`). If its outcome is unknown, they say so.

**Cost.** Each table and view has a line of its own, where one line listed a statement's. A coordinator that dies just after a commit logs nothing of it.

**Tests.** `tests/bugs/test_logged_changes.py`. Nobody but its fixer has tried to break it yet.
