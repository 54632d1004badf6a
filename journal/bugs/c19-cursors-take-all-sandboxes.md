# c19: unread cursors took all 256 sandboxes

**How it showed.** Eleven users left 24 cursors unread each, over a query with no table. Then even `SELECT 1`
waited, for everybody.

**Cause.** Long queries had to leave some of their user's turns free, but none of the shared ones.

**Fix.** All users together may have 192 long queries, and the newest of the user who has the most ends first.
32 turns are kept for users who have no other, so they need not wait for that.

**Tests.** `test_c19_…` in `tests/bugs/test_stability.py`.

**Cost.** Users who have a sandbox already share 224, not 256.

**Second try.** `SELECT 1` and a lookup answered at once beside 40 users with seven cursors each, and beside 270 with one.
