# cli41: a `ROLLBACK` succeeded after `COMMIT AND CHAIN`, or after a second break

**Found by** an independent test of the clients, as a remainder of [cli33](cli33-a-rollback-after-a-commit-in-sql.md).

**How it showed.** The reply to `COMMIT AND CHAIN`, `COMMIT; SELECT 1` or `BEGIN; INSERT …; COMMIT` was lost. The `ROLLBACK` that followed succeeded, and the row was stored.

**Cause.** The note of the commit was the session's: each later statement overwrote it, and a new block hid it. A new session's pass left it out before the client had been told.

**Fix.** As for [cli40](cli40-a-repeated-commit.md), the note belongs to the call. A session's pass carries the doubt until its first statement.

**Cost.** One more synced write for a text with both `BEGIN` and `COMMIT`, from a client with a pass.

**Test.** `test_cli41_…` in `tests/bugs/test_flight_transactions.py`. **Second try.** It found [cli45](cli45-a-query-after-an-unanswered-commit.md).
