# q116: `stddev(DISTINCT …)` can have fewer decimals (open)

**How it showed.** Of 2.25 and a 1.5 that is written with 24 decimals it has 20, fewer than in PostgreSQL.

**Cause.** `DISTINCT` is given the values without their trailing zeros. [q87](q87-two-texts-without-their-zeros.md) restores the
scale only for `sum` and `avg`.

**Test.** `test_q116_…` in `tests/test_plain_numerics.py`, expected to fail.

**Tried.** Nothing yet.
