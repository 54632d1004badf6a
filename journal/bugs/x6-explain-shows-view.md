# x6: `EXPLAIN` showed the inside of a view

**How it showed.** `EXPLAIN WITH RECURSIVE a AS (SELECT * FROM v), v AS (SELECT 1) …` printed the whole plan
of `v`.

**Cause.** The choice of where a query runs took `v` for the `WITH` query, and planning took it for the view.
A query on the coordinator was neither outlined nor were its errors concealed.

**Fix.** The choice resolves `WITH` names as planning does. Explaining and running on the coordinator conceal
whatever has a barrier, however it came there.

**Tests.** `test_x6_…` in `tests/bugs/test_security.py`, and `tests/test_non_interference.py`.

**Cost.** None.

**Second try.** `EXPLAIN` and `EXPLAIN ANALYZE` of views showed only the outline.
