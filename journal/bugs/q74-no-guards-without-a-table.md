# q74: in a query of no table, `AND` and `OR` guarded nothing

**How it showed.** `SELECT n FROM (VALUES (0), (1)) v (n) WHERE n <> 0 AND 1 / n > 0` was 22012. So was a `count(*)` over an
item that fails and is not used. The same on a stored table was answered.

**Cause.** Such a query runs on DataFusion's operators, which lack our kernels and drop no unused column.

**Fix.** Those expressions are compiled as on a worker, and handed to DataFusion as functions. The error of an item is
[raised only if it is read](../deferred-errors.md).

**Test.** `test_q74_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** `OR`, `FILTER`, `CASE`, `ON`, `HAVING` and `ORDER BY` over `VALUES` and `unnest` guarded.
