# a14: a derived table with `unnest` could not name a result after its input

**How it showed.** `SELECT * FROM (SELECT unnest(…), k + 1 AS k FROM depots) d` was 42702.

**Cause.** The item was computed below the `Unnest`, beside the column of its name.

**Fix.** It is computed above in [the binder](../binder.md).

**Test.** `test_a14_…` in `tests/bugs/test_pivots.py`.

**Cost.** None.

**Second try.** Results named after their input beside `unnest` and series, under sorts, groups and `WITH`, held.
