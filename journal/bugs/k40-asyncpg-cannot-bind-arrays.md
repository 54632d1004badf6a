# k40: asyncpg cannot bind an array of numbers or dates

**How it showed.** `id = ANY($1)` fails with "a recursive query cannot refer to an enclosing query". Arrays of
texts work. It is no new bug.

**Cause.** The statement has no recursion, so the error must be that of the query by which asyncpg looks up a
type that it does not know.

**Open.** No fix has been tried.

**Test.** `test_k40_…` in `tests/bugs/test_second_tries.py`.
