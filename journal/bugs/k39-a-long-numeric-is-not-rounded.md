# k39: a long `numeric` parameter is refused where its column would round it

**How it showed.** Python's `Decimal(1e-9)`, which has 82 decimals, could not be stored in a `NUMERIC(10, 2)`:
"numeric value out of range". It was stored as 0.00 before k6's fix, as in PostgreSQL.

**Cause.** Not traced. The same kind of value can be stored in a `double precision`.

**Open.** No fix has been tried.

**Test.** `test_k39_…` in `tests/bugs/test_second_tries.py`.
