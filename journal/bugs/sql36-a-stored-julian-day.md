# sql36: a stored Julian day of just after midnight was refused as Arrow

**Found by** an independent test of the fix of [n8](n8-small-differences-from-postgres.md), which made it.

**How it showed.** After `CREATE TABLE … AS SELECT extract(julian FROM ts)`, Flight SQL and a Parquet export failed with 22003 if a `ts` was within seconds after midnight.

**Cause.** That day then had PostgreSQL's 24 or 28 decimals, and [a stored `numeric` is never rounded](q62-a-numeric-leaves-with-20-decimals.md) to the 20 of those formats. Any stored quotient can be refused so.

**Fix.** That part of n8's fix is undone, and the day has 20 decimals, as in the released versions. At first it was kept, with a cast as an upgrade step.
But it broke programs that worked, for digits that tell no two timestamps apart. To round on the way out instead would bring back q62.

**Cost.** Just after midnight the value differs from PostgreSQL's by up to 0.5e-20 days again. The docs say so, the expressions' fuzzer has its old excuse back,
and `test_n8_a_julian_day_has_all_of_its_decimals` is expected to fail.

**Tests.** `test_sql36_…` in `tests/test_rounded_numerics.py`. Its namesake in `tests/bugs/test_equal_values.py` holds the 20 decimals against PostgreSQL's. Nobody but its fixer has tried to break it.
