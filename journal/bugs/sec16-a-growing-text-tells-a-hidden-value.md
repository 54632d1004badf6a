# sec16: a view's growing text tells a hidden value (open)

**Found by** an independent test of the fixes of hiding views.

**How it shows.** A view lengthens a text, as by two calls of `replace`, below the subquery that hides a row. If the hidden row then outgrows a worker, the reader gets 53200 only when their own condition keeps that row. That tells its values.

**Cause.** By reading, sec14's fix bounds how much one expression may grow a text. A smaller factor, or several layers of them, is still enough for a long value.

**Fix.** None has landed yet.

**Test.** `test_sec16_…` in `tests/bugs/test_open_statements.py` is expected to fail.
