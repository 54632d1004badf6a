# q80: a key cannot repeat a subquery that has a `WITH` (open)

**How it shows.** `SELECT a + (WITH w AS (…) SELECT …) … GROUP BY a + (WITH w AS (…) SELECT …)` is 42803, and the like under
`DISTINCT ON` is 42P10. A position or an alias as the key works. The fuzzer of statements found it, and now draws no recursion
inside a value.

**Cause.** Each `WITH` query gets a name that no other has, so the two subqueries differ.

**Tried.** Nothing in code. Equal texts could share a name, but then two that read a volatile view would share their rows, and
that would trade an error for a wrong answer.

**Test.** `test_q80_…` in `tests/bugs/test_statements.py`.

**Review of the fuzzer.** It never drew a recursion inside a value in any committed version, so no test became looser. It is blind to
this bug, and a fix should give its subqueries a depth.
