# q26: `ORDER BY … LIMIT 0` of no table was an internal error

**Showed.** The process that ran it panicked.

**Cause.** DataFusion's physical optimizer made a top-N of no rows.

**Fix.** That optimizer is no longer run: see q9.

**Tests.** `test_q26_order_by_with_limit_0_does_not_crash`.

**Second try.** Limits of 0 with an offset, as an expression, in a subquery, a union and `FETCH`, and on `pg_class`, all
held.
