# cli42: a Go write that waited for a lost block ran once its own client had rolled that back

**Found by** an independent test of the clients, with random cuts. The wait is from the fix of [cli32](cli32-gos-handle-after-a-reconnection.md).

**How it showed.** `Prepare`, a cut, `Begin`, a cut, `tx.Stmt`, and a third cut that the server did not notice. `Rollback` succeeded on a new connection, and the row was stored after it.

**Cause.** A handle waits 2 s for blocks that may be other clients' to end. It took any block's end for proof that the block was another's.

**Fix.** Only an end in the block's own session is such proof. The record counts every other way in which a doubt is removed, and a handle that was in doubt as its session began is refused once if that count has changed.

**Cost.** One needless 25P02 if another client's lost block is rolled back meanwhile.

**Test.** `test_cli42_…` in `tests/bugs/test_flight_transactions.py`. **Second try.** It found [cli46](cli46-refusals-beside-others-rollbacks.md).
