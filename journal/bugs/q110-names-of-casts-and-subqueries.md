# q110: some unnamed items had other names

**How it showed.** `'a'::char(2)` was called `char` for `bpchar`, and a subquery with `UNION` had no name. `CREATE TABLE AS` keeps
such names.

**Cause.** `names.rs` lacked these cases.

**Fix.** It has them. A subquery whose first item is `*` is still `?column?`.

**Test.** `test_q110_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
