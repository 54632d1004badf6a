# q128: `GROUP BY coalesce(c, 'b')` of a `char(n)` split one group in two

**How it showed.** With `'b'` and NULL in a `char(4)`, there were two groups of one row. So it was with `CASE`, `greatest`, an array and a
subquery. As a column of a derived table the same value was grouped rightly.

**Found by** a tester of the SQL fixes, in a second try at q112.

**Cause.** Such a value keeps its own spaces, and must be grouped without them. A computed key is under an alias, which the test for that did not look through.

**Fix.** It does now.

**Test.** `test_q128_…` in `tests/bugs/test_statements.py`.

**Second try.** 156 groupings, rollups, windows and `DISTINCT`s of computed `char(n)` values had PostgreSQL's groups.
