# o14: a `RANGE` that ends before it starts was empty for a NULL key too

**Showed.** `count(*) OVER (ORDER BY k RANGE BETWEEN 5 FOLLOWING AND 2 FOLLOWING)` was 0 where `k` is NULL. PostgreSQL
counts all the NULLs. `tests.fuzz.windows` found it with seeds 28 and 123.

**Cause.** Such a frame was taken to have no rows. But no offset moves a NULL, an infinity or a NaN, so both of its edges
stay at that key's peers.

**Fix.** Our own frames compute it, since [q65](q65-range-taken-for-empty.md).

**Test.** `test_o14_…` in `tests/bugs/test_frames.py`. **Cost.** None.

**Second try.** Frames that end before they start held in `ROWS`, `GROUPS` and `RANGE`, over integers, decimals, floats and
timestamps, in both directions and with NULL keys.

**Second try.** `tests.fuzz.windows --queries 80 --seed 7000` found nothing.
