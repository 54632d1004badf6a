# cli26: a rollback succeeded for a transaction that had committed

**Found by** an independent test of the clients.

**How it showed.** A commit's reply was lost, gRPC reconnected unasked, and the rollback in the client's handler succeeded. The rows were there.

**Cause.** Any id of an earlier session was taken to have been rolled back.

**Fix.** Before a commit with changes, and before the end of another session's transaction, the login's row in the catalog records which was asked for first. A rollback that comes second is 08007,
and a commit that comes second is refused. The row keeps the last 128. One user's clients without a pass share one.

**Not chosen.** To go by whether the old session's entry still has the block. That is cleared only after the commit, and so not if the caller or the coordinator is gone by then.

**Cost.** One more synced write for each such commit, in the place of a read. It was not timed. The row has no replicas, so a failover that loses it can bring the old answer back.

**Tests.** `test_cli26_…` in `tests/bugs/test_flight_reconnections.py`.

**Second try.** An independent test found cli33.
