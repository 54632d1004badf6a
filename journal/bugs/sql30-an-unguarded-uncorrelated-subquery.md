# sql30: `CASE` and `COALESCE` do not guard an uncorrelated subquery

**Found by** an independent test of the SQL.

**How it shows.** `coalesce(credit, (SELECT max(10 / qty) FROM notes))` is 22012, though no credit is NULL. PostgreSQL answers.

**Cause,** inferred. The subquery is a side of a join, and is computed whether or not a row asks for it.

**Open.** Not tried, for lack of time. Its error would have to travel as a value through its whole plan.

**Test.** `test_sql30_…` in `tests/bugs/test_needless_errors.py`, which is expected to fail.
