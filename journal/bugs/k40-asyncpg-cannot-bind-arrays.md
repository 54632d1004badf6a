# k40: asyncpg could neither send nor read an array of numbers or dates

**How it showed.** `id = ANY($1)` failed with "a recursive query cannot refer to an enclosing query", and so did any
query with `array_agg(id)`.

**Cause.** asyncpg first asks about such a type, by a query that follows domains through a correlated recursion. Its
parameter must also be described as `oid[]`, or the driver asks about that type too, without end.

**Fix.** `postgres/type_lookup.rs` knows that query, and prepares a plain one with the same rows. No type here is a
domain or a composite.

**Tests.** `test_k40_…` in `tests/bugs/test_second_tries.py` and in `tests/bugs/test_drivers.py`.

**Cost.** A version of asyncpg that spells the query otherwise gets the old error.

**Tried.** Dropping only the recursion, which left the parameter an array of integers.

**Second try.** Arrays of 13 types came back as from PostgreSQL. One of two dimensions is refused, and so is asyncpg's `date.min`.
