# q80: a key could not repeat a subquery that has a `WITH`

**How it showed.** `SELECT a + (WITH w AS (…) SELECT …) … GROUP BY a + (WITH w AS (…) SELECT …)` was 42803, and the like under
`DISTINCT ON` was 42P10. So it was with a view that has a `WITH`. The fuzzer of statements found it.

**Cause.** Each `WITH` query gets a name that no other has, so the two subqueries differed.

**Fix.** Subqueries of one `SELECT` that were written alike share the first one's plan. Those that call a volatile function or take
a sample, also in a view, do not, since each must draw its own rows. Such a key must be a position or an alias.
The fuzzer draws recursion inside a value again.

**Test.** `test_q80_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Subqueries that are written alike and mean other columns or other `WITH` queries, in items, keys, `ON` and `LATERAL`, were as in PostgreSQL.
