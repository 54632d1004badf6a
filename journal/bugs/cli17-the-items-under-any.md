# cli17: `= ANY (ARRAY[…])` gave the items the operand's type

**Found by** an independent test of the clients.

**How it showed.** A `real` 0.1 equalled a bound `numeric` 0.1, and a quoted item beside a date kept its time.

**Cause.** The test becomes an `IN`, whose items meet the operand.

**Fix.** The `IN` says that it was an array ([n6](n6-the-order-of-a-parameters-uses.md)), and its items then meet each other first.

**Cost.** None.

**Tests.** `test_cli17_…` in `tests/bugs/test_meeting_types.py`.
