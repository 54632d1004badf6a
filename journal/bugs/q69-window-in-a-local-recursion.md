# q69: a recursion of no table failed if its step had a window

**How it showed.** It was 42000, with words about nullability, and had worked before q9.

**Cause.** Our windows call every column nullable, and DataFusion holds a step to the schema of its recursion.

**Fix.** That schema is nullable too.

**Test.** `test_q69_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Two windows in a step, and an outer join in one, held.
