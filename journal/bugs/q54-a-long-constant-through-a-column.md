# q54: a constant of over 38 digits was a double through a column

**How it showed.** `x + 1 - x` over `(SELECT 1e40 AS x)` was 0. PostgreSQL gives 1.

**Cause.** No exact type held it.

**Fix.** It is a plain `numeric` ([q31](q31-tiny-numerics.md)). The rules of q33 for long constants are gone, and so are its refusals.

**Test.** `test_q54_…` in `tests/bugs/test_sql.py`, and the long constants of `tests/sql/plain_numerics.txt`.

**Cost.** None of its own.

**Second try.** Long constants through subqueries, `VALUES` and `UNION` were exact. `VALUES (1e-25), (1e20)` could not be computed with (q102).
