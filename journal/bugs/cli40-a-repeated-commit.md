# cli40: a repeated `COMMIT` confirmed rows that the first had rolled back

**Found by** an independent test of the clients, as a remainder of [cli33](cli33-a-rollback-after-a-commit-in-sql.md).

**How it showed.** In ADBC's transaction, a `COMMIT` in SQL failed, and its reply was lost. The program sent it again, or called `commit()`, and that succeeded with no row stored.

**Cause.** The new session had the driver's next block, which was empty and has the same id. Only a block of SQL's own noted an unanswered commit.

**Fix.** Any call with a `COMMIT` of changes, or of a lost block, is recorded as one whose reply may be missed. A client that does not show that reply's pass gets 08007 if its next statement ends a transaction.

**Cost.** A client that takes no pass from that reply gets the 08007 after a reconnection also if it did hear.

**Left.** ADBC's `set_autocommit(False)` inside a lost block of SQL begins a new one without an error. With no fault that call gets 25001, and its pass looks like that of a driver whose `commit()` must not fail.

**Test.** `test_cli40_…` in `tests/bugs/test_flight_transactions.py`. **Second try.** It found [cli45](cli45-a-query-after-an-unanswered-commit.md).
