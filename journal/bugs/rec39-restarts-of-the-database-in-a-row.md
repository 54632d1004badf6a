# rec39: restarts of the catalog's database in a row failed plain reads with 40001

**Found by** an independent test of load and faults.

**How it showed.** PostgreSQL crashed and started three times in a row, losing nothing. A `SELECT` got "the catalog's database may have been replaced while the statement ran".

**Cause.** What a statement has read stands only if that run of the database is proven current. After a second restart it no longer can be, and the client was told to try again.

**Fix.** The session tries again itself: a query, whose client has no row yet, a description, and a write that is alone in its transaction and has not reached its commit.
Other statements of a transaction, exports and Flight SQL's lists of tables can still get the error.

**Cost.** Each try has a row in the history.

**Test.** `test_rec39_…` in `tests/bugs/test_failover.py`, with `-m long`.

**Second try.** It held for lone reads and writes, and doubled none of 1,017. The rest is [rec40](rec40-restarts-fail-a-transaction.md).
