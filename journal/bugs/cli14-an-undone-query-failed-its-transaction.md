# cli14: a query that `ROLLBACK TO` had undone still failed its transaction

**Found by** an independent test of the clients.

**How it showed.** Over Flight SQL: a savepoint, a query that fails on a late row, and a rollback to the savepoint before that row. The next statement got 25P02.

**Cause.** Every answer of a transaction could fail it, and over Flight SQL answers run on after a rollback.

**Fix.** An answer knows the last savepoint before it. After a rollback to that one or an earlier one, its error is only its reader's.

**Tests.** `test_cli14_…` in `tests/bugs/test_outcomes.py`. **Cost.** None.
