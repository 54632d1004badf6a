# cli33: a rollback could still succeed after the commit

**Found by** an independent test of the fix of cli26.

**How it showed.** The connection broke after a commit that was sent as SQL, or the rollback came after 128 later ends in the same row of the catalog, or after a recovery.

**Cause.** Only `EndTransaction` recorded an ending, and one that had been dropped read as none.

**Fix.** A `COMMIT` or a `ROLLBACK` in a driver's block goes through the same record. Its next block has the same id, so a pass says which of those commits its client has heard of.
A transaction's id carries the count of endings and of recoveries at its beginning. If a record can have been dropped since, its rollback is 08007.
After the `COMMIT` of a block that SQL began, a new session's first statement gets 08007 if it is a `ROLLBACK` or a `COMMIT`, unless its pass is from that commit's reply. The second `COMMIT` used to succeed even if the first had failed.

**Cost.** One more synced write for such a `COMMIT`. A client that repeats its login's pass gets the 08007 also if it did hear of the commit. Another session's rollback waits until the catalog is proven.
After a recovery and a reconnection, ADBC's `rollback()` of an earlier transaction gets 08007 too, and it must connect again.

**Tests.** `test_cli33_…` in `tests/bugs/test_flight_transactions.py` and `test_flight_reconnections.py`, and `cli33_…` in `flight/pass/endings.rs`. **Second try.** None yet.
