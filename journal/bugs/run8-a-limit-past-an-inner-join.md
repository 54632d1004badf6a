# run8: a `LIMIT` does not end an endless recursion that is inner-joined to a large table (open)

**Found by** a search for other cases of [n16](n16-a-limit-did-not-end-a-recursion.md).

**Shows.** `SELECT n FROM r JOIN large ON id = n LIMIT 3` runs until it is cancelled, if `r` is endless and `large` has 200,000 rows. So does `n IN (SELECT id FROM large)`.

**Cause,** by reading. The join builds on the recursion or shuffles it, and both wait for its end.

**Tried.** n16's limit on the recursion does not apply, since the join may drop any number of its rows. The planner would have to join each round by itself, or keep the recursion
as the probe side of a broadcast that may not fit. Neither was built.

**Test.** `test_run8_…` in `tests/test_early_limits.py` is expected to fail.
