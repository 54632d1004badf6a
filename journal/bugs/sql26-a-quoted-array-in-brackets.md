# sql26: more brackets changed `code = ANY ('{"b "}')`

**Found by** an independent test of the fix of [sql21](sql21-an-array-in-brackets.md).

**How it showed.** A `char(4)` of `b` was not found.

**Cause,** by reading. In brackets, the constant becomes a `text[]`.

**Open.** Dropping the brackets in `respell`, as for sql21, was built and changed nothing. `syntax/macros.rs` reads a quoted array before that, so they must go there.

**Test.** `test_sql26_…` in `tests/bugs/test_untyped_values.py`, expected to fail.
