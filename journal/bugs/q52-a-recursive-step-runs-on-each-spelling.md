# q52: a recursive step ran on each spelling of equal values

**How it showed.** From the `jsonb` values `1` and `1.0`, a step that prints its value made three rows. PostgreSQL has
two. A recursive `UNION` of intervals was refused.

**Cause.** The rounds compared bytes, and only the result was made distinct by key.

**Fix.** Each term is made distinct by key, and carries the key as a column. A round is compared with the earlier ones by
that, on workers and on the coordinator.

**Test.** `test_q52_…` in `tests/bugs/test_sql.py`.

**Cost.** One more aggregate in each round of such a recursion. A query's `Recursive` names the columns that it compares,
which changes the form in which queries are saved for a takeover.

**Second try.** Recursions of intervals, arrays of them, `jsonb` and `char(n)` agreed with PostgreSQL.
