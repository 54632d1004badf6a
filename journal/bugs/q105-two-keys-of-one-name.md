# q105: two keys of an implied order got one name

**How it showed.** An aggregate that keeps the order of a sorted subquery with `unnest` or a series could be 42702, about
`__order`. The fuzzer of statements found it as seed 31506.

**Cause.** Such a key was named by its position. One that came up from a wider node could have the position at which the next was
added.

**Fix.** A key takes the first name that its neighbours lack.

**Test.** `test_q105_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
