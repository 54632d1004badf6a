# n22: changes stop while one of two workers or zones is away (open: no safe fix is possible)

**How it shows.** A change waits 45 s and fails with 53000. A cluster on scratch disks needs `ACCEPT CATALOG` after all its machines restart.

**Found by** a review of what the docs and the journal admit.

**Cause.** A commit is confirmed only once a majority of the catalog's replicas has it.

**Why it stays.** If either of two could confirm alone, the first could confirm a change and be lost with the database, and the second would then prove
a backup that lacks it. That was n5. Emptied disks prove nothing either. Three workers, in three zones if there are zones, go on without any one.

**Test.** `test_n22_…` in `tests/bugs/test_open_limits.py`, expected to fail.
