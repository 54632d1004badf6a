# cli32: after a reconnection, Go's `tx.Stmt` ran outside its lost transaction (open without a login)

**Found by** an independent test of the fix of cli23, with the real driver.

**How it showed.** A read missed the transaction's rows, and a write committed and outlived `tx.Rollback()`.

**Cause.** The handle names no transaction, and the new session had none.

**Fix.** If the login's row has a block with a change or a snapshot that nobody has ended, such a handle gets 25P02. **Cost.** None.

**Left.** Without a login nothing links the two sessions, and a block that is still empty is not recorded. To tie each handle to its session would fail every prepared statement after a reconnection.

**Tests.** `test_cli32_…` in `tests/bugs/test_flight_reconnections.py`. The one without a login is expected to fail.
