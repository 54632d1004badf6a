# k46: a parameter could not be the offset of a frame, or an `ESCAPE`

**How it showed.** `ROWS $1 PRECEDING`, `RANGE $1 PRECEDING` and `LIKE $1 ESCAPE $2` failed with every driver.

**Cause.** The planner takes only a bare constant as an offset, and parameters are bound with casts. An escape is no
expression to the parser, and so was never bound.

**Fix.** Both are bound as bare constants, after a check. The offset of a `RANGE` gets its type from the frame's key.

**Tests.** `test_k46_…` in `tests/bugs/test_parameters.py`.

**Cost.** None.

**Second try.** Negative, NULL and hostile offsets, and escapes that are empty, NULL, a quote or too long, agreed with PostgreSQL.
