# cli34: after a change to autocommit and a reconnection, ADBC's prepared write is refused (open)

**Found by** an independent test of the fix of cli29, which causes it. That fix stays, since rolled-back rows were kept without it.

**How it shows.** Each run of the same text on that cursor gets 25P02, until any statement is prepared.

**Cause.** Its calls are those of a driver that has missed the pass of its next transaction. To refuse only once would let that one's next write commit by itself.

**Test.** `test_cli34_…` in `tests/bugs/test_flight_reconnections.py` is expected to fail.
