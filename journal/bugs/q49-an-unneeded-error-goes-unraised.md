# q49, L19: an error was raised or not, as the plan had it

**How it showed.** With `n` at 0, `SELECT count(*) FROM (SELECT 1 / n FROM t ORDER BY 1) z` gave 1, where PostgreSQL
raises `22012`. And `t JOIN e ON 1 / t.n = e.n` with an empty `e` raised the error, where PostgreSQL gives no rows. So did
`WHERE 1 / n > 0 AND n <> 0`.

**Cause.** A sort that nothing looks at was dropped with its keys. A join's key was computed for all rows of its side.

**Fix.** The keys of such a sort are still computed. The rows whose key fails [are joined apart](../deferred-errors.md#keys),
and raise their error only if they meet a row. Conditions that cannot fail are tested first.

**Tests.** `test_q49_…` in `tests/bugs/test_limits.py` and `test_sql.py`.

**Cost.** A join on a quotient, or on a number read from text, scans that table twice.

**Not a bug.** Where PostgreSQL's own plan decides whether it meets a failing row, there is no one right outcome, and ours can
differ from the plan that it happens to choose. The rows of an answer never do.
