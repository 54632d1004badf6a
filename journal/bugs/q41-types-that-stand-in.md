# q41: types that stand in for others changed values

**How it showed.** `length(X'1f')` was 1, `'abc'::"char"` was `abc`, and `current_time` had no zone in its text.

**Cause.** They are `bytea`, `text` and `time` here.

**Fix.** Casts to `"char"` and `name` cut the text. The text of `current_time` gets the session's offset. `X'…'` is
refused in casts, `||` and calls, where bits and bytes differ.

**Test.** `test_q41_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Second try.** Through a column both were still wrong, and both reached the client as other types: q57.
