# q133: a `varchar` or a `name` is taken for `text` after a few rare choices (open)

**How it shows.** `'a '` of a `varchar` is unequal to `'a'` of a `char(4)` if it comes out of `VALUES (v), (c)`, or out of `(SELECT $1)`. A column that
`CREATE TABLE AS` makes of `coalesce(a_name, a_text)` does not cut later rows to 63 bytes.

**Found by** a tester of the SQL fixes, in second tries at q115 and q120. It is what those left, and was so before them.

**Cause.** Both types are a mark on a field, which each construct must hand on. By reading: a union with a `char(n)` takes all marks off, a bound parameter
has none, and `coalesce` keeps that of a `name` only if all of its operands have it.

**Tried.** q115 and q120 hand the marks through the other constructs. These three were not tried.

**Test.** `test_q133_…` in `tests/bugs/test_statements.py`, expected to fail.
