# q49, L19: an error in a value that is not needed goes unraised (open)

**How it showed.** With `n` at 0, `SELECT count(*) FROM (SELECT 1 / n FROM t ORDER BY 1) z` gives 1, where PostgreSQL
raises `22012`. The opposite happens too: `t JOIN e ON 1 / t.n = e.n` with an empty `e` raised the error, and PostgreSQL
gave no rows. The test has the first.

**Cause.** A value that the answer does not need may be computed or not, as the plan has it.

**Tests.** `test_q49_…` in `tests/bugs/test_limits.py`, expected to fail.

**Fix.** Not tried.
