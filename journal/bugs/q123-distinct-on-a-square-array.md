# q123: `DISTINCT ON` an array of several dimensions could not be ordered

**How it showed.** `SELECT DISTINCT ON (x) … ORDER BY x, id` was 42P10 if `x` had two dimensions.

**Found by** its fixer, while comparing calls on arrays with PostgreSQL for q112.

**Cause.** `ORDER BY` had the array's sort key and `DISTINCT ON` the array, so they did not match.

**Fix.** Both clauses bind their keys in one way.

**Test.** `test_q123_…` in `tests/bugs/test_statements.py`.

**Second try.** `DISTINCT ON` of 37 kinds of value held, by position, and with and without an order.
