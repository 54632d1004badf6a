# q114: grouping sets take a `text` or `numeric` and its cast to that type for two keys (open)

**How it showed.** `SELECT x, x::text … GROUP BY GROUPING SETS ((x), (x::text))` of a text has a NULL in each row, where
PostgreSQL shows the value twice. So it is with a `numeric`.

**Cause.** The fix of [q83](q83-equal-keys-of-grouping-sets.md) drops such casts only for integers, floats, dates and times.

**Test.** `test_q114_…` in `tests/bugs/test_statements.py`, expected to fail.

**Tried.** Nothing yet.
