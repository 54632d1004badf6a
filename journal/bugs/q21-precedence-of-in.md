# q21: `IN`, `BETWEEN` and `LIKE` bound no tighter than `=`

**How it showed.** `o = o IN (true, false)` gave other rows.

**Cause.** The pass that rotates the tree into PostgreSQL's precedence did not know them.

**Fix.** They, and the operators of patterns, have a level of their own above the comparisons.

**Test.** `test_q21_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Some sixty mixes of `IN`, `BETWEEN`, patterns, `IS`, `ANY` and comparisons held. `@>` did not
([q73](q73-small-valid-expressions.md)).
