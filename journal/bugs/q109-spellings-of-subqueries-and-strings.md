# q109: some spellings of a subquery or a string were misread

**How it showed.** `a = ANY (VALUES (1), (2))` and `((SELECT …) UNION (SELECT …))` as a value were syntax errors, and `U&'…'` was
refused. `substring(s FROM E'2')` took its pattern for a position. They came up beside q29.

**Cause.** The parser knows a subquery only by its first word, and our respellings knew a string only in plain quotes.

**Fix.** Both know the other spellings.

**Test.** `test_q109_…` in `tests/bugs/test_statements.py`.

**Cost.** None.
