# o10: `grouping()` failed beside more than 32 keys

**How it showed.** It was 42804 or 42883.

**Cause.** The id of a grouping set is then a `UInt64`. Typing made it a `numeric`, also in the shifts that DataFusion
writes for `grouping()`.

**Fix.** Those expressions have their types already, and are not typed again.

**Test.** `test_o10_…` in `tests/bugs/test_operators.py`.

**Cost.** None.

**Second try.** `grouping()` agreed with PostgreSQL from 9 to 64 keys. Over 64 keys, or 64 with a repeated set, are
0A000.
