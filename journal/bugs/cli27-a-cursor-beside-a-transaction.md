# cli27: a cursor that was declared beside a transaction did not exist

**Found by** an independent test of the fix of [cli5](cli5-transactions-shared-one-id.md), which caused it.

**How it showed.** `DECLARE … WITH HOLD` in a call that named no transaction succeeded, and the next `FETCH` got 34000.

**Cause.** Every cursor that was younger than the open block was taken for the block's.

**Fix.** Those that were declared beside it count as older. **Cost.** None.

**Test.** `test_cli27_…` in `tests/bugs/test_outcomes.py`.

**Second try.** It held in an independent test's own scenes. A lead is left: such a cursor is dropped if one inside the transaction has its name.

**The lead** was true. Such a `DECLARE` is now 42P03, as for any name that the session has in use. It has a test of its own.
