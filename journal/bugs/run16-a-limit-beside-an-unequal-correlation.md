# run16: a `LIMIT` does not end an endless recursion beside a subquery with an unequal correlation (open)

**Found by** an independent test, in the second try at [run8](run8-a-limit-past-an-inner-join.md). It was so before that fix.

**Shows.** `FROM r, LATERAL (SELECT id FROM u WHERE id <= n ORDER BY id DESC LIMIT 1) z LIMIT 3` runs until its timeout, if `r` is endless. With `=` it ends.

**Cause,** most likely. Such a subquery reads its outer rows twice, so the recursion is stored whole for two readers.

**Tried.** Nothing yet. Both readers would have to see the same suspended recursion.

**Test.** `test_run16_…` in `tests/test_early_limits.py` is expected to fail.
