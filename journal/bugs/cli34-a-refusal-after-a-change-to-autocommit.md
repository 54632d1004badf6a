# cli34: after a change to autocommit and a reconnection, ADBC's prepared write is refused (open)

**Found by** an independent test of the fix of cli29, which causes it. That fix stays, since rolled-back rows were kept without it.

**How it shows.** Each run of the same text on that cursor gets 25P02, until any statement is prepared.

**Cause.** Its calls are those of a driver that has missed the pass of its next transaction. To refuse only once would let that one's next write commit by itself.

**Test.** `test_cli34_…` in `tests/bugs/test_flight_reconnections.py` is expected to fail.

**Narrowed.** ADBC takes no pass from an update, so a loop of `executemany` was refused however long after the change it reconnected. Its first update with autocommit is now recorded, at the cost of one synced write.

**Why the rest has no fix.** To record every beginning would not help. These two send the server the same calls, with the same passes:

| The program | The server gets | Right answer |
|---|---|---|
| `set_autocommit(True)`, a break, a write | `EndTransaction`, a break, the write | Commit it |
| `commit()`, which breaks before its `BeginTransaction` arrives, and a write | The same | Refuse it |

The driver itself has no transaction in either. So one of the two programs must lose. An old handle is refused, since that is what a loop which tries again uses.
A newly prepared write commits, since otherwise the first program could never write again. The second has had an error from `commit()`, after which it must connect again.
`test_cli34_…` in `tests/bugs/test_flight_transactions.py` plays the second with the real driver. Its case of a new statement is expected to fail.

**How often.** Of short connections that change their mode, reconnect and then write with autocommit, 167 of 201 were refused. With `1de9561b` it was 144 of 176, and it also lost three writes.

**An end that never arrives.** If the `EndTransaction` of an empty block is lost, the server sees only an idle reconnection, and old handles go on in that block. Their rows never commit.
The program is not told otherwise: that call has failed, and so does every later `commit()` and change of mode. `1de9561b` does the same.
