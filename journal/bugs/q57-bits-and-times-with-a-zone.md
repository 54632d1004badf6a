# q57: bits and `current_time` reach the client as other types (open)

**How it showed.** `X'1f'` arrives as a `bytea`, and `current_time` as a `time` with no zone.

**Cause.** Neither bit strings nor times with a zone are types here.

**Fix.** None. This is what q41 left.

**Test.** `test_q57_…` in `tests/bugs/test_sql.py`, expected to fail.
