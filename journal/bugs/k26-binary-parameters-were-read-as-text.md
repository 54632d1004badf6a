# k26: a binary parameter of no stated type was read as text

**How it showed.** Bytes with backslashes were stored changed, and an `int4` was read as its four characters.

**Cause.** `Bind` decoded before any type was inferred.

**Fix.** It first has the statement described, if such a parameter is among the values.

**Test.** `test_k26_…` in `tests/bugs/test_clients.py`, and `test_k6_k26_…` in `test_parameters.py`.

**Cost.** Such a `Bind` plans once more.

**Second try.** Arrays, `jsonb`, `uuid` and bytes with backslashes were bound in binary by asyncpg and psycopg,
with their types stated or described. None was stored changed.
