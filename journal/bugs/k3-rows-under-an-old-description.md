# k3: a replaced table's rows went out under the old description

**How it showed.** JDBC read a double's bits as an integer, and asyncpg swapped two columns. Where the change
was noticed, asyncpg never prepared again.

**Cause.** Only `Describe` of a statement was remembered, and only its types. The error lacked the routine's
name that drivers look for.

**Fix.** A statement and its portals share what the client was told: names, types and, if there are no
parameters, modifiers. A portal that differs sends no row, unless the client asks about that very portal and
never asked about the statement. The error names `RevalidateCachedQuery`. Column names no longer depend on the
values that are bound.

**Test.** `test_k3_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** Under asyncpg, a view was replaced 18 times, with other types, modifiers and orders of columns,
with and without parameters. Each answer was right.
