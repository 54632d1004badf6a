# sql36: a stored Julian day of just after midnight is refused as Arrow (open)

**Found by** an independent test of the fix of [n8](n8-small-differences-from-postgres.md), which made it.

**How it shows.** After `CREATE TABLE … AS SELECT extract(julian FROM ts)`, Flight SQL and a Parquet export fail with 22003 if a `ts` is within seconds after midnight.

**Cause.** That day now has PostgreSQL's 24 or 28 decimals, and [a stored `numeric` is never rounded](q62-a-numeric-leaves-with-20-decimals.md) to the 20 of those formats. Any stored quotient can be refused so.

**Why the fix stays.** Without it the value differs from PostgreSQL's in silence. With it there is a clear error, whose hint names the cast. The changelog has that step.

**Test.** `test_sql36_…` in `tests/test_rounded_numerics.py`, expected to fail.
