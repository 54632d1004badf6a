# rec1: after a failover, ADBC's `commit()` succeeded with half of its transaction

**Found by** an independent test of clients under load and faults.

**How it showed.** `executemany` inserted a debit while the standby lagged. After the failover, it inserted a credit, and `commit()` succeeded. Only the credit was there.

**Cause.** The driver misses the pass of an update, so only the catalog's record said that the transaction had a change. The failover took that back, and no record was read as no change.

**Fix.** A pass and a record name the catalog's *continuity*: its database's identity, its server's run, a number that each backup and restore draws, and the count of recoveries.
If the newest that a client has is not the present one, its transaction is lost and its settings are doubted. The same holds if its record may have been deleted for lack of room,
or if the pass has seen more records than the catalog has. A session that outlives the change gives out passes with the new continuity. The shell misses no pass, and is exempt.

A client that repeats its login's pass may have been in a block of which nothing is left. So after that error, a `COMMIT` outside a block fails too.

**Elsewhere.** After a lost transaction, ADBC's `rollback()` failed with the same 25P02, and left its connection unusable. It now succeeds.

**Not chosen.** To refuse all writes of a doubted session until its `ROLLBACK`. That would stop programs that never begin a transaction. And to replicate the records. A `SET` would then need a quorum, and more failovers would need a recovery.

**Tests.** `test_rec1_…` in `tests/bugs/test_flight_reconnections.py`.

**Cost.** A driver that was idle through a restart of the database gets one error after its next reconnection, though nothing may be lost. So does one whose pass is from an earlier release.
Each new Flight SQL session reads the catalog once. Format: a pass has three more fields, and a row of `passes` holds JSON.

**Left.** A SQLite file that is overwritten by hand with a raw copy of itself keeps its continuity, unless a recovery follows. `pivotwell restore` does not.

**Second try.** It held in an independent test's own cases.
