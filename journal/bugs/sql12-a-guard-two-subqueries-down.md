# sql12: `CASE` did not guard a subquery inside a subquery

**Found by** an independent test of an analyst's SQL.

**How it showed.** A cast of the outer row in the inner one failed on a row that the `CASE` leaves out.

**Cause.** The guard was carried into a subquery's inputs, and not into the subqueries of its expressions.

**Fix.** It goes into those too.

**Cost.** None.

**Tests.** `test_sql12_…` in `tests/bugs/test_rewrites.py`.
