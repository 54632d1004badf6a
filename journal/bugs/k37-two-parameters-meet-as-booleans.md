# k37: two parameters that meet are typed as booleans

**How it showed.** With psycopg, `$1 = ANY($2)` found `'Y'` among `['T']`, and failed for `'a'`. With asyncpg,
`$1 = $2`, `$1 < $2` and `$1 BETWEEN $2 AND $3` refuse texts. All of these worked before the fixes of k7 and
k19.

**Cause.** Not traced. Parameters with no typed operand beside them come out as booleans, where PostgreSQL makes
them texts.

**Open.** No fix has been tried.

**Test.** `test_k37_…` in `tests/bugs/test_second_tries.py`.
