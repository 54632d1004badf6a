# sql11: a lookup by a guarded key failed on the rows that the guard leaves out

**Found by** an independent test of an analyst's SQL.

**How it showed.** `(SELECT … WHERE n.ref ~ '^[0-9]+$' AND customer = n.ref::int)` was 22P02.

**Cause.** The key of the join was computed for every outer row, and the guard only afterwards.

**Fix.** Earlier conjuncts that test only the outer row are repeated as a `CASE` around what can fail.

**Cost.** They are computed twice.

**Tests.** `test_sql11_…` in `tests/bugs/test_rewrites.py`.

**Second try.** An independent test of SQL and clients found sql16. See the known issues, and [the drafted fixes](../unreleased-work.md).
