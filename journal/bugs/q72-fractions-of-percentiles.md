# q72: some fractions of a percentile were misread

**How it showed.** An array of fractions gave `{NULL,NULL}` for NULL over no rows, and failed if it was cast or quoted.
`percentile_cont(p) … GROUP BY p` was 42000.

**Cause.** Only `ARRAY[…]` was spelled out, and the aggregate takes only a constant.

**Fix.** Casts and quotes are read too. A fraction that reads a column picks from the group's sorted values, as that of
`percentile_disc` does.

**Test.** `test_q72_…` in `tests/bugs/test_statements.py`.

**Cost.** None.

**Second try.** Intervals, `FILTER`, `NULLS FIRST` and a subquery as the fraction held. A volatile value was q92. An array of
fractions that is not written out is refused.
