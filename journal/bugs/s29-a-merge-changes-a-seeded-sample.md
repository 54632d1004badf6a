# s29, L21: a merge changes a seeded sample (open)

**How it showed.** `TABLESAMPLE BERNOULLI (50) REPEATABLE (7)` takes others of the same 100 rows once their file has
been merged with seven more.

**Cause.** Whether a row is taken depends on its file's location and its place in the file, and a merge changes those.

**Tests.** `test_s29_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
