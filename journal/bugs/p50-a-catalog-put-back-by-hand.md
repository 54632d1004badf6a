# p50: a catalog's file that is put back by hand gives out query ids again (open)

**How it shows.** A copy of the SQLite file, not made by `pivotwell backup`, is put in its place. If it lacks no change to a table, a view or a user,
the queries since the copy are forgotten and their ids are used again.

**Found by** the fixer of [p45](p45-ids-and-journals-of-a-catalog-that-went-back.md), as what that fix leaves.

**Cause.** The nodes remember commits and not query ids, so such a file is the latest for all that they know.

**Tried.** The fix of p45 covers `restore`, `RECOVER` and `ACCEPT`. Nothing was tried for this case.

**Test.** `test_p50_…` in `tests/bugs/test_remainders.py`, which is expected to fail.
