# cli25: after one failed commit, a pooled connection failed every query

**Found by** an independent test of the clients, with Arrow's `database/sql` driver for Go.

**How it showed.** A commit got 40001. Go sends no rollback then, and each later query on that connection got 25P02.

**Cause.** Every client's session was barred after a failed end, though only ADBC goes on in the belief that it has a transaction.

**Fix.** Only ADBC's is. The session remembers the failure, so that a rollback which follows succeeds, or repeats the 08007.

**Cost.** None. **Test.** `test_cli25_…` in `tests/bugs/test_outcomes.py`.

**Second try.** It held in an independent test's own scenes.
