# q70: a `LATERAL` item met rows that `WHERE` rejects

**How it showed.** `FROM t, jsonb_array_elements(j) WHERE jsonb_typeof(j) = 'array'` failed on the rows that are no
array.

**Cause.** The item ran on the distinct values of all rows to its left, which were copied before any condition was
pushed down.

**Fix.** The conditions on those rows alone move there first.

**Test.** `test_q70_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** A `WHERE` outside the derived table or the view did not guard: q94.
