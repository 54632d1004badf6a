# c40: an administrator could not get in when every connection was taken

**How it showed.** Five users with 2,000 sessions each fill `--max-connections`. An administrator who came to end them got `53300`.

**Found by** its fixer, while mending [c38](c38-more-long-tasks-than-places.md).

**Cause.** All clients drew on the same seats.

**Fix.** Eight more are kept for administrators who have logged in. Until a user is created every client is an administrator, so none gets one.

**Test.** `test_c40_…` in `tests/bugs/test_stability.py`.

**Cost.** None.

**Second try.** With every connection taken, exactly eight administrators got in, their seats came back, and no other user got one.
