# q85: a shared column can still get the wrong type of integer (open)

**How it shows.** With `USING`, beside an `INTERSECT` of an `integer` and a `bigint`, or inside a subquery whose side reads the
enclosing query. The fuzzer of statements found each once in 50,000. A sum of it that is divided then has another value.

**Cause.** `final_type` takes an `INTERSECT` for a join and asks only its left side, and it knows the enclosing queries' columns only
by their provisional types. [q82](q82-using-with-a-lateral-type.md) mended the same for `LATERAL`.

**Test.** `test_q85_…` in `tests/bugs/test_statements.py`.
