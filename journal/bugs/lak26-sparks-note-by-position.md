# lak26: a `bigint` was read as an interval after pyarrow had rewritten Spark's file

**Found by.** An independent test of the fixes of files.

**How it showed.** Spark wrote `id` 7 and `wait` of two hours, and pyarrow swapped the columns. `id` was `00:00:00.000007`, and `wait` 7200000000.

**Cause.** pyarrow keeps Spark's note of the schema, which was applied leaf by leaf if the counts agreed, and else not at all.

**Fix.** The note is matched by name at every level, and applies only to a column that still has the integer type that Spark writes. It costs nothing.

**Test.** `test_lak26_…` in `tests/lake/test_writers.py`.

**Second try.** Lists, maps and months held. A list that pyarrow had cast to a fixed size gave numbers, where it had given intervals. Now every kind of list is entered.
