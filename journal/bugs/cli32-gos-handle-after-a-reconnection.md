# cli32: after a reconnection, Go's `tx.Stmt` ran outside its lost transaction

**Found by** an independent test of the fix of cli23, with the real driver.

**How it showed.** A read missed the transaction's rows, and a write committed and outlived `tx.Rollback()`.

**Cause.** The handle names no transaction, and the new session had none.

**First fix.** If the login's row has a block with a change or a snapshot that nobody has ended, such a handle gets 25P02. **Cost.** None.

**It left this.** Without a login nothing links the two sessions, and a block that is still empty is not recorded. To tie each handle to its session would fail every prepared statement after a reconnection.

**Tests.** `test_cli32_…` in `tests/bugs/test_flight_reconnections.py`.

**Fix of the rest.** The real driver (Arrow for Go 18.9) shows no pass even with a login, and kept three rolled-back rows of three either way. A handle now names the session that prepared it,
and each of Go's blocks is [recorded as it begins](../prepared-statements-and-transactions.md), which also says what that costs. The same program now keeps none, and its writes outside transactions go on after each cut.

**Second try.** An independent reading predicted two faults, and the real driver showed both.

| The program | What happened |
|---|---|
| `Prepare`, a cut, `Begin`, a cut, `tx.Stmt` twice, `Rollback` | Nothing linked the block to the handle, so only the first try was refused. The second committed, and the rollback succeeded. |
| `Prepare`, `Begin`, an outage in which `Rollback` fails, then `stmt.Exec` | The block stayed in the record, so the handle was refused until the connection's next `Begin`. |

A third was found beside them: a handle from an earlier release had no origin, and was never refused.

**Why no answer is right for all.** `stmt.Exec` after a rollback that never arrived and `tx.Stmt(stmt).Exec` before a rollback are the same call after the same calls. The first must run, and the second must not.
Nor can the server make `database/sql` prepare again, since the driver never reports a bad connection.

**Fix.** Where the block may be another client's, the connection's old handles are refused for 10 s from the first refusal, which outlasts a loop of retries. Then they run, and the catalog records that no block that was open can be called rolled back: its end gets 08007.
A working program does not meet the rest, since a write by `tx.Stmt` gets 25001 without any fault.

**What failed.** That limit first held for a block that is known to be the client's too, which mended the second program. An independent test then kept a rolled-back row with one cut and a retry after 11 s.
That is worse than a refusal, so such a handle is again refused until its client ends or begins a transaction. The second program stays open.

**Cost.** After a reconnection, old handles get needless 25P02s for 10 s if a younger connection of the user has a block open, or if the catalog may have lost a record.
After a failed `Rollback` the driver itself goes on naming the lost transaction in new statements, which get 25P02 until that connection's next `Begin`, as they always did.

The independent test's random runs of the real driver, with cuts, lost replies and changes of coordinator, then kept no rolled-back row in 294. Before, 26 of 724 had, some of them under kills too.

**Tests.** Also `test_cli32_…` in `tests/bugs/test_flight_transactions.py`. Those that try for over 10 s and that go on after a lost rollback are expected to fail.
