# cli45: a query used up the doubt about an unanswered `COMMIT`

**Found by** an independent test of the fixes of [cli40](cli40-a-repeated-commit.md) and cli41.

**How it showed.** After a `COMMIT` in SQL whose reply was lost and a `SELECT 1`, ADBC's `rollback()` succeeded though the rows were stored, and its `commit()` though they were not.

**Cause.** Any statement was taken to show that the client had gone on to its next transaction.

**Fix.** In a driver's block, only a change or an end removes the doubt.

**Cost.** A client that did hear, but took no pass from the reply, gets that 08007 after a reconnection also if it has read since.

**With autocommit** a query is a transaction of its own. Over Flight SQL it now leaves the doubt too, until a change or a `BEGIN`.

**Tests.** `test_cli45_…` in `tests/bugs/test_flight_transactions.py`.
