# q52: a recursive step runs on each spelling of equal values (open)

**How it showed.** From the `jsonb` values `1` and `1.0`, a step that prints its value made three rows. PostgreSQL has
two.

**Cause.** The rounds compare bytes, and only the result is made distinct by key.

**Fix.** None. This is what q22 left. The rounds would have to compare by key.

**Test.** `test_q52_…` in `tests/bugs/test_sql.py`, expected to fail.
