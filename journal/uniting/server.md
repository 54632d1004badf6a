# The server, the gateway and logins

Flight SQL keeps the released line's calls, passes and transactions. PostgreSQL's protocol keeps the other line's shape, with its batches, `COPY` and gateway.

## Rules that the new paths bypassed

| Rule | What changed | Test |
|---|---|---|
| A transaction's id is checked in its turn (cli5) | Ingestion and batches are `Call`s. They get its scope, its restrictions and its notes of effects. | `tests/loading/test_flight_transactions.py` |
| After an effect, only 08007 | The rows of `RETURNING` are checked before the commit (`Session::returned_check`). Any later error is 08007. | `tests/test_returning.py` |
| Lock-outs end sessions (sec12) | A moved session logs in again by its token, which a lock-out ends. | `tests/rights/test_lock_outs.py`, for both kinds of lock-out on every protocol |
| A drop takes no unseen row (sto14) | A saved transaction has its reads. | `tests/gateway/test_outcomes.py`, at every break |
| A commit's outcome through a gateway | A recovery still marks the records of commits as lost. The state is signed with the key that the login was checked against. | The same file, and `test_a_login_moves_until_its_password_changes` |
| A portal runs once (cli1) | A spent portal is saved as spent. | The same file |
| A cancel over TLS ends in order (cli18) | The gateway does so too. | `tests/gateway/test_logins.py` |

A drain hands over only the queries whose clients can follow them, as a coordinator that is cut off does.

**`RETURNING`.** To leave the commit to the end of the call would have reused `before_commit`, but a write that does not commit by itself cannot run again after a conflict.
Without any check, a prepared `RETURNING *` whose table had gained a column committed and then got "cached plan must not change result type", which drivers answer by running it again.

**ADBC's ingestion** was first held to the id that it names, like an unprepared statement. The driver names none, so its rows committed beside its transaction. `test_k69_…` showed that. It now joins the open one.

It also needs no handle, and changes of autocommit were [recorded](../prepared-statements-and-transactions.md) only for a driver that had prepared a write. Recording all of them failed `test_rec3_…`:
a `commit()` without changes could then fail. So turning autocommit off is always recorded, and an ingestion is refused in an empty block that came with a pass.

## Built twice

**The planning gate** is `sandbox/gate.rs`. The other, `cores.rs`, counted the cores once and let a permit lapse after 25 ms. By reading, it would start a sandbox for each of the machine's cores in `test_n18_…`, which allows 8. It was not run.
The gate took over its bound of 4,096 waiting statements, and the binding of cached plans. Those do not count the cores anew, which reads several files.

**JDBC's conversions** (k81) are the released line's. The setting `arrow_jdbc_conversions` is gone. The tests that expected its refusals now expect the right value, and are known issues where the driver makes that impossible.

**`max_spool`** is the released line's, with each query in the coordinators' news.
