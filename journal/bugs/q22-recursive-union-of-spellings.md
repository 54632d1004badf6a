# q22: a recursive `UNION` kept equal `jsonb`, arrays and structs

**How it showed.** `1` and `1.0` were two rows. The same was found as a6.

**Cause.** Each round drops the rows whose bytes it has seen.

**Fix.** The result is made distinct by key afterwards.

**Test.** `test_q22_…` in `tests/bugs/test_sql.py`. And `test_a6_…` in `test_pivots.py`.

**Cost.** One more aggregation for such types.

**Tried and left.** The step still runs on each spelling. A step that prints its value can so yield a row that
PostgreSQL would not. To mend that, the planner's rounds would have to compare by key.

**Second try.** Two zeros, `1.0` and `1.00`, equal intervals and rows of zeros were one row each.
