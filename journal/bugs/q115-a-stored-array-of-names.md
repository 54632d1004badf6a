# q115: a stored `name[]` is not cut (open)

**How it showed.** An item of 70 letters was stored whole. PostgreSQL keeps 63.

**Cause.** A column of arrays of `name` is one of `text`, without the mark of [q95](q95-casts-to-name-and-char.md).

**Test.** `test_q115_…` in `tests/bugs/test_statements.py`, expected to fail.

**Tried.** Nothing yet.
