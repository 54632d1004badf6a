# cli5: a Flight SQL commit succeeded without its rows, and rolled-back rows stayed

**Found by** an independent test of the clients, with Arrow's `FlightSqlClient` for Java.

**How it showed.** With two transactions on one client, the end of either ended both. A write that named no transaction was undone by another's rollback. No call failed.

**Cause.** A transaction's id was its session's. It was checked outside the session's turn, whether or not a transaction was open, and a call without one joined whatever was open.

**Fix.** The open block holds an id of its own, which is checked in the turn that runs the call. Beginning and ending are one turn each.

- A second `BeginTransaction` is 25001, unless the open block can never commit a change.
- An id that is not the open one is 25P02, and harms no other transaction. Only the rollback of an earlier session's id succeeds, since that has been rolled back.
- A call that names none runs with the block set aside, and commits by itself, as Flight SQL specifies. What it sets outlasts the block's rollback.
- ADBC keeps a prepared statement from one transaction to the next, and expects it to join each. It is known by its user agent.
- `EndTransaction` without an action was a rollback. It is refused.

**Not chosen.** To refuse writes that name no transaction would leave reads that see uncommitted rows, and a `ROLLBACK` in SQL that empties another thread's transaction. Several open
transactions on a connection would need limits of their own, and a pass that carries them all.

**Tests.** `test_cli5_…` in `tests/bugs/test_outcomes.py`. One runs random transactions from four threads, on one connection or one pass, while connections are cut. Another, in `test_arrow_java.py`, has the Java client.

**Cost.** A program that began a transaction and did not name it in its statements, or that kept a prepared statement for the next one, must change. ADBC's need not.

**Second try.** The first case held in an independent test with the Java client 18.3, which found [cli23](cli23-a-prepared-write-beside-gos-transaction.md) and [cli27](cli27-a-cursor-beside-a-transaction.md) beside it.
