# a25: without file statistics, a short join of wide rows misses the fifth promise (open)

**How it showed.** With `file_statistics = off`, the freight join `13_wide_rows` had a regret of up to 1.73 under `too_small`, and of up
to 1.69 on `2a11e0a` ([the runs](../cost-of-the-fixes.md)). It takes about 75 ms with true statistics. With the default settings no
query was above 1.31.

**Cause.** Not traced.

**Test.** `test_a25_…` in `tests/bugs/test_admitted.py`, with `-m long`. It is expected to fail, though chance can let it pass.

**Tried.** Nothing yet.
