# q13: a `DEFAULT` stored another value than was written

**How it showed.** `DEFAULT '5'''' pipe'` lost a quote, and `2 * 3 ^ 2` was 36 or 18. The same was found as s16.

**Cause.** The parser's printing of the tree was kept, and read back by two different parsers.

**Fix.** `defaults.rs` keeps the written text, and checks that it reads as the same tree. Both uses plan it as one
query, which can also call `current_user`.

**Test.** `test_q13_…` in `tests/bugs/test_sql.py`, and `test_s16_…` in `test_storage.py`.

**Cost.** None. A default that an earlier version has misprinted stays as it was printed.

**Tried and left.** `COPY … FROM` plans defaults without the session's functions, so there a missing `DEFAULT
current_user` column is still 42703.
