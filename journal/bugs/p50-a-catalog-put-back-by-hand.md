# p50: a catalog's file that is put back by hand gives out query ids again

**How it shows.** A copy of the SQLite file, not made by `pivotwell backup`, is put in its place. If it lacks no change to a table, a view or a user,
the queries since the copy are forgotten and their ids are used again.

**Found by** the fixer of [p45](p45-ids-and-journals-of-a-catalog-that-went-back.md), as what that fix leaves.

**Cause.** The nodes remember commits and not query ids, so such a file is the latest for all that they know.

**Fix.** Each block of 1,000 ids but a new catalog's first catches up with the clock, in steps of 0.1 ms. To do so only at a start would have
missed a failover that does not show, after which the coordinators go on running.

**Cost.** An id has 14 digits after the first restart, the first 1,000 queries, or the start of a second coordinator. Each block takes two more reads.

**Test.** `test_p50_…` in `tests/bugs/test_remainders.py`.

**Second try.** One file was put back four times in a row, within three seconds. The ids rose each time, and stay far below 2^53, which the console needs.
