# q73: five small valid expressions failed

**How it showed.** `(a + 1, b)` as a value, `o = r @> s`, `coalesce` of a `uuid` or a `bytea` with a constant, casts to
`time(0)` or `interval(0)`, and an `ARRAY` of columns that have no type.

**Cause.** DataFusion's planner or functions lack each of them. `@>` had no place in our precedence.

**Fix.** A row is always a call of `struct`, `@>` binds as `||` does, `coalesce` has a wrapper that finds the type, such
casts round, and a column of no type is NULL.

**Test.** `test_q73_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
