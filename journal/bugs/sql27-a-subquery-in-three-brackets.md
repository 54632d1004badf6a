# sql27: `id = ANY (((SELECT id FROM p)))` was 42883

**Found by** an independent test of the fix of [sql26](sql26-a-quoted-array-in-brackets.md).

**Cause.** The brackets after `ANY` were dropped only around an array or a constant. Within them, a subquery was taken for one value that is an array.

**Fix.** They are dropped around a subquery too. **Cost.** None.

**Test.** `test_sql27_…` in `tests/bugs/test_untyped_values.py`. Nobody but its fixer has tried to break it yet.
