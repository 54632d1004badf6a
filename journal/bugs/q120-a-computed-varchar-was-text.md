# q120: a computed `varchar` was compared with a `char(n)` as `text`

**How it showed.** With `'a '` in a `varchar` and `'a'` in a `char(4)`, `v = c` was true, as in PostgreSQL. But `coalesce(v, 'z') = c`,
`x::varchar = c` and `c IN (v, v)` were false.

**Found by** its fixer, while mending [q114](q114-a-cast-to-text-or-numeric-is-another-key.md), which has to tell the two types apart.

**Cause.** Only a column and a cast with a length had the mark of a `varchar`, and only a single comparison looked at it.

**Fix.** Every cast has it. Choices, subqueries, arrays, `UNION` and `VALUES` have it if their first typed value does, and `IN`, `BETWEEN`,
`ANY` and `nullif` heed it. A statement without a `char(n)` is planned as before.

**Test.** `test_q120_…` in `tests/bugs/test_statements.py`.

**Cost.** The mark of a new stored `varchar` also has its length.

**Second try.** With the same statements as for q112 and 127 calls, a tester found two answers that the fix had made wrong: `v IN` a list of several constants compares as `varchar`, and beside a `name`
a `varchar` is none. Both are mended, and a new stored `varchar[]` has the mark. `VALUES` beside a `char(n)`, and a bare parameter, were left to q133.
