# q40: an array of arrays was a list of lists

**How it showed.** `unnest` of `array_agg(ARRAY[a, b])` yielded arrays, and `<` differed.

**Cause.** Only an `ARRAY[…]` that stood right there was refused.

**Fix.** At first `unnest`, a missing subscript and `<` were refused. Now such an array is marked (q56), and
`bind/kinds.rs` answers these, `ANY` and `ORDER BY` as PostgreSQL does.

**Test.** `test_q40_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Such an array was unnested after `coalesce`, `CASE`, `||`, `lag`, `GROUP BY`, set operations, a subquery and a
recursion, and held. `@>` with an array of fewer dimensions is 42883.
