# cli29: after a reconnection, ADBC could commit its prepared writes one by one

**Found by** an independent test of the fix of rec3, which caused it.

**How it showed.** After a restart or a cut, 27 of 2,400 idle connections kept a row that they rolled back. No call failed.

**Cause.** The driver misses the pass of an action now and then. If that was `BeginTransaction`'s, it kept `EndTransaction`'s, which has no block. The beginning is not recorded, and a prepared handle names no transaction.

**Fix.** The pass of an end says that a beginning may follow. A session that starts from it refuses writes with 25P02, until the driver ends a transaction, or prepares or runs a statement without one.

A statement that was prepared just after a missed pass got a needless 25P02 after every reconnection. It now runs, once the driver shows a pass from a transaction.

**Not chosen.** To record each beginning. It is a part of `commit()`, which must not fail after it has committed, and a record that may be missing proves nothing.

**Cost.** Those connections must roll back. One that reconnects just after a change to autocommit [is refused too](cli34-a-refusal-after-a-change-to-autocommit.md). A pass may have one more field.

**The rest.** A driver that turned autocommit *off*, missed that pass, and reconnected before its next call, ran a handle from before by itself. With the real driver 8 of 600 connections kept a rolled-back row.
That beginning [is now recorded](../prepared-statements-and-transactions.md). Of 600 none did, and 12 got 25P02.

**Test.** `test_cli29_…` in `tests/bugs/test_flight_reconnections.py` and `test_flight_transactions.py`.

**Second try.** Transactions stayed whole in an independent test, which found cli34.
