# sql16: a guard did not hold in the `ON` of a correlated subquery

**Found by** an independent test of SQL and the clients.

**How it showed.** `ON t.trip <> 1 AND b.id = 6 / (t.trip - 1)` was 22012.

**Cause.** The fix of sql11 looked only at `WHERE` and `HAVING`.

**Fix.** A join's condition is guarded alike.

**Cost.** The guard is computed twice.

**Test.** `test_sql16_…` in `tests/bugs/test_items_and_parameters.py`.

**Second try.** It held in an independent test of these fixes.
