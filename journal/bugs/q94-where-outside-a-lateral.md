# q94: a `LATERAL` item in a view met rows that the reader's `WHERE` rejects

**How it showed.** `SELECT x FROM v WHERE jsonb_typeof(j) = 'array'` failed if `v` had `jsonb_array_elements(j)` in its `FROM`. So did
a derived table, a `WITH` query and a `HAVING`. PostgreSQL answers.

**Cause.** [q70](q70-where-guards-lateral.md) moved only the conditions of the same `SELECT` before the item.

**Fix.** Conditions on columns that are only copied also pass through select lists, aliases, sorts and groups on their way there.
They do not enter a view that hides rows, nor a query that is computed once.

**Test.** `test_q94_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Conditions passed through sorts, joins and `HAVING`, and rightly not through `LIMIT`, a window, `DISTINCT ON`, `ROLLUP` or an outer join.
