# pol6: a write that reads its table left rows that it could not see

**Found by** an independent test of row policies.

**How it showed.** `INSERT … RETURNING` and `UPDATE … WHERE` stored a row that the policies for `SELECT` hide from their user. PostgreSQL refuses that.

**Fix.** Such rows get one more verdict, of those policies. As in PostgreSQL it applies only if the statement reads a column of its table, or names the key of
its `ON CONFLICT`. So a user may still drop a row into a table whose rows they cannot read.

**Cost.** One more small plan for each such statement of a bound user.

**Tests.** Eleven statements in `tests/rights/test_policies.py` that PostgreSQL runs too, and `test_pol6_…` in `tests/bugs/test_policies.py`.
