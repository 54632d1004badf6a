# q41: types that stand in for others changed values

**How it showed.** `length(X'1f')` was 1, `'abc'::"char"` was `abc`, and `current_time` had no zone in its text.

**Cause.** They are `bytea`, `text` and `time` here.

**Fix.** Casts to `"char"` and `name` cut the text. The text of `current_time` gets the session's offset. `X'…'` is
refused in casts, `||` and calls, where bits and bytes differ.

**Test.** `test_q41_…` in `tests/bugs/test_sql.py`.

**Cost.** None.

**Tried and left.** A bare `X'1f'` or `current_time` still reaches the client as a `bytea` or a `time`, since neither
bit strings nor times with a zone are types here.
