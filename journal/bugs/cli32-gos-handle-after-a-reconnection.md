# cli32: after a reconnection, Go's `tx.Stmt` ran outside its lost transaction

**Found by** an independent test of the fix of cli23, with the real driver.

**How it showed.** A read missed the transaction's rows, and a write committed and outlived `tx.Rollback()`.

**Cause.** The handle names no transaction, and the new session had none.

**First fix.** If the login's row has a block with a change or a snapshot that nobody has ended, such a handle gets 25P02. **Cost.** None.

**It left this.** Without a login nothing links the two sessions, and a block that is still empty is not recorded. To tie each handle to its session would fail every prepared statement after a reconnection.

**Tests.** `test_cli32_…` in `tests/bugs/test_flight_reconnections.py`.

**Fix of the rest.** The real driver (Arrow for Go 18.9) shows no pass even with a login, and kept three rolled-back rows of three either way. A handle now names the session that prepared it,
and each of Go's blocks is [recorded as it begins](../prepared-statements-and-transactions.md), which also says what that costs. The same program now keeps none, and its writes outside transactions go on after each cut.

After a reconnection a handle gets one needless 25P02 if a younger connection of its user has had a block open for 2 s more, or if the catalog may have lost a record.

**Tests.** Also `test_cli32_…` in `tests/bugs/test_flight_transactions.py`. **Second try.** None yet.
