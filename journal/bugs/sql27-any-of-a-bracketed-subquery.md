# sql27: `= ANY (((SELECT …)))` is refused (open)

**Found by** an independent test of the fixes of SQL.

**How it shows.** It gives 42883. With two pairs of brackets it works.

**Cause.** Not confirmed. The subquery seems to be taken for a scalar one.

**Fix.** None has landed yet.

**Test.** `test_sql27_…` in `tests/bugs/test_open_statements.py` is expected to fail.
