# k57: an array of several dimensions cannot be bound (open)

**How it showed.** `{{1,2},{3,4}}` is refused with 22P02, as text and in binary.

**Cause.** PostgreSQL's type of an array does not say how many dimensions it has, and ours does. So such a value would not
have the type that its statement was described with.

**Fix.** Not tried.

**Test.** `test_k57_…` in `tests/bugs/test_parameters.py`, expected to fail.
