# k67: ADBC's `commit()` succeeded though its rows had gone with their session

**How it showed.** The coordinator restarted, or the connection broke, after `executemany` or `executescript`, or after an `INSERT` beside an
open answer. `commit()` then returned, and the table was empty. A `SET` that was sent in those ways was lost in silence too. After two `INSERT`s with parameters, only the second was committed.

**Found by** a tester of the clients and connectors.

**Cause.** A new session believes the client's pass ([k4](k4-a-transaction-outlived-its-session.md)), and that one said that the transaction had no changes. The driver
takes the pass of a stream only at the stream's end. It never reads an update's reply that far, and it ends an answer or a binding after later calls.

**Fix.** `DoGet` and `DoPut` replace no pass. If a `DoPut` changes a setting or what is known of the transaction, or a driver's transaction gets its first change, the new pass is written to the catalog
before the reply, and so are that session's later ones. A new session takes the catalog's pass if that is the newer.

**Tests.** `test_k67_…` in `tests/bugs/test_drivers.py`.

**Cost.** Format: the catalog has a table `passes`, and a pass has a version. Such a session makes a synced write at each begin, first change
and end of a transaction, and at each `SET`. A call fails if that write does, with 08007 outside a transaction. Each reconnection reads the catalog once. The table
keeps a user's last 10,000 such sessions, and a stale pass of an older one is believed. None of this was timed.

**Tried.** Refusing every commit after a reconnection needs no record, but fails all who only read, and cannot save a setting. A first fix left its pass to `DoPut`, and still committed half a transaction.

**Second try.** A tester ran about 3,300 random transactions through 920 cuts and 12 restarts. Aimed cases found k72, and that a replaced session could overwrite
its successor's record. A record now has a version (`k67_…` in `crates/catalog/src/passes.rs`).
