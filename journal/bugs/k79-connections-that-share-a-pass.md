# k79: connections that shared a pass could commit half of a transaction

**Found by** a tester, in a second try at [k76](k76-a-driver-without-a-pass-loses-a-setting.md).

**How it showed.** Two connections had one login's pass. The first sent `BEGIN` and an insert, and the second a `SET`. After a reconnection, the first's next insert and its `COMMIT` succeeded, without the first row.

**Cause.** The catalog had one record for a login, and each connection overwrote it.

**Fix.** A pass names the session that gave it out. The login's row has an entry for each session, and is changed under its lock. Only a session itself takes its open block out.
A new session reckons with every entry that could be its client's, and a block in any of them is lost to it. Drivers that take each reply's pass thus no longer meet at all.

Two connections are known to share a pass if both are open at one coordinator, or if each has recorded since the other began. A setting is then handed to neither, and the new session's first statement fails.
`EndTransaction` refuses to commit if another connection has taken a change for the same id.

**Not chosen.** To clear a lost block once a new connection has been told of it. That connection may be another client's, and it may have left before the owner comes back, so that nothing shows the sharing.

**Tried.** The first version recorded nothing if one call ended an inherited lost block and began one with changes, since a pass describes both alike. Half of that transaction could commit.

**Tests.** `test_k79_…` in `tests/bugs/test_flight_reconnections.py`.

**Cost.** A client that repeats its login's pass, and has once lost a transaction of SQL's `BEGIN`, gets 25P02 after every later reconnection until it logs in again. A connection that only its client
knows to be broken counts as sharing. A record takes one more statement, and a commit by `EndTransaction` one read of the catalog. None of this was timed.

**Left.** A connection that has recorded nothing is not seen from another coordinator, so a setting can still reach it when it reconnects.

**Second try.** An independent test found [cli24](cli24-a-commit-refused-after-a-rollback-in-sql.md), and did not rerun the first case.

**A `COMMIT` in SQL** skipped the check of `EndTransaction`, and committed one connection's half. It now makes the same check. What cli24 passes over is therefore carried in the pass,
since a program that only ever ends its blocks in SQL keeps one id over many reconnections. The tests are in `tests/bugs/test_flight_transactions.py`.
