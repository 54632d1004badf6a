# q57: bits and `current_time` reached the client as other types

**How it showed.** `X'1f'` arrived as a `bytea`, and `current_time` as a `time` with no zone. Through a column, the length
of the first was 1, and the text of the second had no zone. `octet_length` took no `bytea`.

**Cause.** Neither has an Arrow type, and only the written expression was looked at.

**Fix.** Their fields are marked, as those of arrays are (q56). The binder prints, measures and casts marked values as
PostgreSQL does, and the server sends them as `bit` and `timetz`, in text and in binary.

**Test.** `test_q57_…` in `tests/bugs/test_sql.py`.

**Cost.** A client that took `SELECT X'1f'` for bytes must cast it. `X'1'`, which is half a byte, is 0A000. Flight SQL still
has bytes and a `time`.

**Second try.** Both changed on their way into a table: q96.
