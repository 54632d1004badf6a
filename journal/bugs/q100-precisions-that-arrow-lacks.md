# q100: `numeric(78, 0)`, `numeric(3, 5)` and `dec` were refused

**Cause.** Arrow's decimals have at most 76 digits, and no more decimals than digits. DataFusion does not know the word `dec`.

**Fix.** Such a value or column is a plain `numeric`, which a cast or an insertion rounds and checks. Inside an array or an external table
these precisions are 0A000.

**Test.** `test_q100_…` in `tests/test_plain_numerics.py`.

**Cost.** A table's layout has one more kind of rounding, which earlier versions cannot read. `information_schema` shows such a column without its precision.

**Second try.** Casts, overflow, a negative scale, stored columns and their copies had PostgreSQL's values. A cast to `dec` was
called `dec` for `numeric`, which is mended.
