# k37: two parameters that meet are typed as booleans

**How it showed.** With psycopg, `$1 = ANY($2)` found `'Y'` among `['T']`, and failed for `'a'`. With asyncpg,
`$1 = $2`, `$1 < $2` and `$1 BETWEEN $2 AND $3` refuse texts. All of these worked before the fixes of k7 and
k19.

**Cause.** Not traced. Parameters with no typed operand beside them come out as booleans, where PostgreSQL makes
them texts.

**Fix.** Operands of a comparison or a choice of which none has a type are taken for texts, as in PostgreSQL, before the
planner's guess is heard. Another use of the parameter can still decide otherwise.

**Test.** `test_k37_…` in `tests/bugs/test_second_tries.py`.

**Second try.** The fuzzer of parameters binds all operands of a form at once in a fifth of its cases. No comparison or
choice had another answer than PostgreSQL's. See k45 for functions.
