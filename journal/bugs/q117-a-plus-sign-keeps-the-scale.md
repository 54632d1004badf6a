# q117: `+price` keeps its scale in `CREATE TABLE AS` (open)

**How it showed.** The new column is a `numeric(10, 2)` like `price`, so a later 100.125 is stored as 100.13. In PostgreSQL it is
a plain `numeric`, and keeps every digit.

**Cause.** `+price` is taken for a copy of the column.

**Test.** `test_q117_…` in `tests/test_plain_numerics.py`, expected to fail.

**Tried.** Nothing yet.
