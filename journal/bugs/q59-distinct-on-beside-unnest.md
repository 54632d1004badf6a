# q59: `DISTINCT ON` drops the rows of an `unnest` beside it

**How it showed.** `SELECT DISTINCT ON (a) a, unnest(ARRAY[id, b]) FROM u ORDER BY a, id DESC` has one row for each `a`,
and PostgreSQL has two. Before [the binder](../binder.md) it was 0A000, so this wrong answer is new.

**Cause.** The select list is unnested before the rows are chosen. With an `ORDER BY`, PostgreSQL unnests afterwards,
unless the call is a key.

**Fix.** At first it was 0A000 again. Now the rows are chosen first, unless a key has such a call.

**Test.** `test_q59_…` in `tests/bugs/test_sql.py`.

**Second try.** With the call as a key, with computed keys and over groups, the rows were PostgreSQL's.
**Second try.** Five forms with series, empty arrays, aggregates, constants and subqueries held.
