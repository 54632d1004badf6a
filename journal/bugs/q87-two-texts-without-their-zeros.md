# q87: two texts of a `numeric` lacked trailing zeros

**How it showed.** `1.5::numeric(38, 20)` printed as `1.5`, and so did `sum(DISTINCT v)` of a plain `numeric` that holds 1.50. The values were right.

**Cause.** That Arrow type also stands for a plain `numeric` in old files, exports and external tables. `DISTINCT` tells values apart by their
bytes, so it is given them without their zeros.

**Fix.** A scan makes a file's `decimal(38, 20)` a plain `numeric` without trailing zeros, unless its column was declared `numeric(38, 20)`.
Everywhere else that type is like any other. Beside `sum(DISTINCT v)` the sum of `v * 0` is taken, and added, which has the greatest scale. `avg(DISTINCT v)` divides that.
Of equal values PostgreSQL keeps the scale of whichever its sort puts first, and this depends on no order.

**Test.** `test_q87_…` in `tests/test_plain_numerics.py`.

**Cost.** An external column of `decimal(38, 20)` is as slow as a plain `numeric`, and no scan skips by it, unless it is declared.

**Second try.** `sum` and `avg` with `DISTINCT` held as text, under `FILTER` and `ROLLUP`, over no rows and beside a `numeric(38,
20)`.
