# k39: a long `numeric` parameter was refused where its column would round it

**How it showed.** Python's `Decimal(1e-9)`, which has 82 decimals, could not be stored in a `NUMERIC(10, 2)`.

**Cause.** A parameter was bound as a decimal of just its digits, and no decimal has more than 76.

**Fix.** It is bound as a plain `numeric` ([q31](q31-tiny-numerics.md)), which has any number.

**Test.** `test_k39_…` in `tests/bugs/test_second_tries.py`, and `test_a_parameter_has_all_of_its_digits`.

**Cost.** None of its own.

**Second try.** Parameters of 1e-40 to 1e45, as text and in binary, in some forty places of a statement, had PostgreSQL's values. So had `round($1, $2)` and `trunc($1, $2)` with and without stated types, with NULLs, and over Flight SQL.
Six numbers of up to 2,000 decimals, as text and in binary, were stored in seven types and compared as in
PostgreSQL.
