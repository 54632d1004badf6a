# sql28: a subquery fails on a row that `ORDER BY … LIMIT` drops

**Found by** an independent test of the SQL.

**How it shows.** `SELECT (SELECT credit FROM customers WHERE id = ref::int) FROM notes ORDER BY note LIMIT 2` is 22P02 for the third row. PostgreSQL answers.

**Cause,** by reading. `keep_for_limit` moves a limit below a select list only if no sort lies between them.

**Open.** Not tried, for lack of time. The list must be split into the sort's keys and the rest, which changes the plan of every such query.

**Test.** `test_sql28_…` in `tests/bugs/test_needless_errors.py`, which is expected to fail.
