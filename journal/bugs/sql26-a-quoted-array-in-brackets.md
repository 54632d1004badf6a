# sql26: more brackets changed `code = ANY ('{"b "}')`

**Found by** an independent test of the fix of [sql21](sql21-an-array-in-brackets.md).

**How it showed.** A `char(4)` of `b` was not found.

**Cause.** A quoted array is read before the place where sql21 dropped the brackets. Dropping them there for constants too changed nothing.

**Fix.** They are dropped where it is read, for both kinds of array.

**Cost.** None.

**Test.** `test_sql26_…` in `tests/bugs/test_untyped_values.py`.
