# q107: `lpad` and `quote_ident` computed a volatile argument twice

**How it showed.** `lpad('a', (random() * 2)::int - 1)` was an internal error, and `quote_ident` of a volatile NULL was 22004.

**Cause.** Each was spelled as a `CASE` that tests its argument and then uses it.

**Fix.** Each is a function that is given the value.

**Test.** `test_q107_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
