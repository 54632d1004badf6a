# q25: the precision of an interval constant was skipped

**How it showed.** `interval(0) '1.5 seconds'` was 1.5 s.

**Cause.** The parser drops it.

**Fix.** The tokens are respelled as `INTERVAL '…' SECOND (p)`, and that is rounded.

**Test.** `test_q25_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Constants with a precision held. Casts to `interval(p)` and `time(p)` were refused ([q73](q73-small-valid-expressions.md)).
