# q36: `USING` over `integer` and `bigint` was an `integer`

**How it showed.** `k * 2` was 22003.

**Cause.** Integers of any width counted as one type, and the types of constants were still provisional.

**Fix.** The final types of both sides decide in [the binder](../binder.md). If neither has the common one, the column
is computed.

**Test.** `test_q36_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** `smallint`, `numeric`, floats, dates, timestamps and arrays, under each kind of join and in a correlated
subquery, had PostgreSQL's types and values.
