# q33: a constant of over 38 digits was a double

**How it showed.** `1e40 + 1 - 1e40` was 0, and a long constant was stored with 15 digits. The same was found as s18.

**Cause.** Any long constant was respelled as a cast to a double.

**Fix.** Zeros at its end are dropped if it then fits. Otherwise a cast or a column reads it from its digits, and beside
a float it is a double. Arithmetic with exact numbers is 22003, and so is any other use if a double would lose digits.

**Test.** `test_q33_…` in `tests/bugs/test_sql.py`, and `test_s18_…` in `test_storage.py`.

**Cost.** `1e40 * 2` is 22003 now. A bare `1e40` is still a double, also through a column.

These refusals ended with [q54](q54-a-long-constant-through-a-column.md): such a constant is now a plain `numeric`.

**Second try.** Constants of 39 to 400 digits, with and without exponents, were right in arithmetic and comparisons. As the offset of a frame they were refused (q90).
