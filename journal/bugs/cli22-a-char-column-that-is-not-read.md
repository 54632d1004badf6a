# cli22: a `char(n)` column that nothing read made a parameter ambiguous

**Found by** an independent test of SQL and the clients.

**How it showed.** A grouped query of a view with a repeated untyped parameter was 42P08.

**Cause.** The fix of n6 counted a column that a select list only passed on.

**Fix.** It counts only in an expression, a join's key, a set operation or a lookup.

**Cost.** None.

**Test.** `test_cli22_…` in `tests/bugs/test_items_and_parameters.py`.
