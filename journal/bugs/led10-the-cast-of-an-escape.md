# led10: the cast of an `ESCAPE` was dropped

**Found by** an independent test of earlier testers' leads.

**How it showed.** `'a b' LIKE 'a %' ESCAPE ' '::char` was false, though that escape is empty.

**Cause.** The parser takes only a constant there, so the cast was deleted from the tokens.

**Fix.** Before such an escape the keyword becomes an operator, whose right side is any expression.

**Cost.** None.

**Tests.** `test_led10_…` in `tests/bugs/test_rewrites.py`.
