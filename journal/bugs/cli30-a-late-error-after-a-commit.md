# cli30: a late error did not say that its call had committed

**Found by** an independent test of the fix of rec9.

**How it showed.** `INSERT …; COMMIT; SELECT 1 / 0` in one Flight SQL call gave a bare 22012, and the row was there.

**Cause.** Only the errors of the call itself got the detail that earlier statements stand, and not those of reading its answer.

**Fix.** The answer keeps that knowledge, at the coordinator that ran the call. **Cost.** None.

**Test.** `test_cli30_…` in `tests/bugs/test_outcomes.py`.

**Second try.** It held in an independent test's own scenes.
