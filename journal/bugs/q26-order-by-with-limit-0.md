# q26: `ORDER BY … LIMIT 0` of no table was an internal error

**Showed.** The process that ran it panicked.

**Cause.** DataFusion's physical optimizer made a top-N of no rows.

**Fix.** That optimizer is no longer run: see q9.

**Tests.** `test_q26_order_by_with_limit_0_does_not_crash`.
