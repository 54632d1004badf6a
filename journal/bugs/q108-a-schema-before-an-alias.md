# q108: `public.t.a` read a nearer table whose alias is `t`

**How it showed.** `SELECT (SELECT max(t.b + public.t.a) FROM u t) FROM t` read `u.a`. It came up beside q16.

**Cause.** An alias was kept as a name without a schema, which matches any.

**Fix.** It is kept with an empty schema, which matches only a name without one.

**Test.** `test_q108_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
