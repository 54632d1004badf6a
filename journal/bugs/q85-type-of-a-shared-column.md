# q85: a shared column could get the wrong type of integer

**How it showed.** With `USING`, beside an `INTERSECT` of an `integer` and a `bigint`, or inside a subquery whose side reads the
enclosing query. The fuzzer of statements found each once in 50,000. A sum of it that was divided then had another value.

**Cause.** `final_type` took an `INTERSECT` for a join and asked only its left side, and it knew the enclosing queries' columns only
by their provisional types. [q82](q82-using-with-a-lateral-type.md) mended the same for `LATERAL`.

**Fix.** It types the whole `INTERSECT`. Each scope keeps the plan of its rows, which are typed first if a side is correlated.

**Test.** `test_q85_…` in `tests/bugs/test_statements.py`.

**Cost.** Such a statement is typed more often while it is planned.

**Second try.** `USING` beside `INTERSECT` and `EXCEPT`, and with a side that reads a query two levels out, had PostgreSQL's types.
