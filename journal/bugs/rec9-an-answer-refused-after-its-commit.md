# rec9: a Flight SQL call failed, and its writes were committed

**Found by** an independent test of clients under load and faults.

**How it showed.** `INSERT …; SELECT * FROM rates` in one call failed with 22003, for a numeric that Arrow cannot hold. The row was stored.

**Cause.** The answer was computed before the commit, but converted to the client's types after it.

**Fix.** Each batch goes through that same conversion before the commit. The ticket of an answer that follows a commit says so, and every error in reading it is 08007: a cancel, a timeout,
a shutdown, or a ticket that has expired or went to another coordinator. A statement after an explicit `COMMIT` keeps its own error, with a detail that says that the earlier ones stand.

**Tests.** `test_rec9_…` in `tests/bugs/test_outcomes.py`.

**Cost.** The answer of a call that also writes is converted twice. Other calls pay nothing.

**Second try.** It held for 13 texts in an independent test, which found [cli30](cli30-a-late-error-after-a-commit.md) beside it.
