# c20: three calls ended in XX000

**How it showed.** `ARRAY[v] NOT ILIKE NULL`, which is also q42, and calls of `narrow_integer` and `cast_number`.

**Cause.** Typing did not check the operands of `LIKE`. The two functions count on the arguments that typing gives them,
but SQL could name them.

**Fix.** `LIKE` takes text or bytes. The functions of arithmetic, casts, keys and sorting, and those whose names begin with `__`, are
unknown to a statement.

**Test.** `test_c20_…` in `tests/bugs/test_stability.py`, and `test_q42_…` in `test_sql.py`.

**Cost.** None.

**Second try.** Patterns on arrays, rows, `jsonb` and NULLs, and nine functions that only macros should call, ended in no
internal error.
