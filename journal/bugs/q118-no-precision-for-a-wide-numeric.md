# q118: `information_schema` shows no precision for `numeric(100, 2)` (open)

**How it showed.** `numeric_precision` and `numeric_scale` are NULL, where PostgreSQL has 100 and 2.

**Cause.** Such a column is a plain `numeric` that is rounded and checked ([q100](q100-precisions-that-arrow-lacks.md)), and is
shown as one.

**Test.** `test_q118_…` in `tests/test_plain_numerics.py`, expected to fail.

**Tried.** Nothing yet.
