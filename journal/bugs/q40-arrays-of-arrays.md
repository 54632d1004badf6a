# q40: an array of arrays was a list of lists

**How it showed.** `unnest` of `array_agg(ARRAY[a, b])` yielded arrays, and `<` differed.

**Cause.** Only an `ARRAY[…]` that stood right there was refused.

**Fix.** `typing/dimensions.rs` follows an array to where the query made it, and refuses `unnest`, a missing subscript
and `<` and its like.

**Test.** `test_q40_…` in `tests/bugs/test_sql.py`.

**Cost.** These are 0A000, and not answered.

**Tried and left.** A stored array of arrays cannot be told from a file's list of lists, and keeps that meaning. So do `ORDER BY` and `[[…]]`.
