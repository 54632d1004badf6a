# rec3: a `COMMIT` over Flight SQL failed with "Try again", and had committed

**Found by** an independent test of clients under load and faults.

**How it showed.** The database went down just after ADBC's `execute("COMMIT")` had committed. The client got 57P03.

**Cause.** The session's new state could not be recorded. Whether that was 08007 was guessed from whether a block was open, and ADBC's always is.

**Fix.** The session notes an effect where it happens. Any later error of that statement, or of that call's reply, goes through `Error::after_effect`.

**Elsewhere.** ADBC's `commit()` is two calls, and an error of the second, `BeginTransaction`, also followed a commit. That call now runs no SQL and writes no record, so the catalog cannot fail it.
A driver whose commit is answered with 08007 begins no other transaction, so its session is barred, as after any other failed commit.

**Tests.** `test_rec3_…` in `tests/bugs/test_outcomes.py` has the database refuse the nth write of a statement, for every n, three kinds of statement and five ways to commit.

**Cost.** None. ADBC's transactions make one synced write fewer.

**Second try.** Its tests passed for an independent test, which found [cli29](cli29-a-driver-missed-the-pass-of-its-beginning.md).
