# sql21: more brackets changed `code = ANY (ARRAY['b '])`

**Found by** an independent test of SQL and the clients, as a lead.

**How it showed.** With `ANY ((ARRAY['b ', 'b ']))`, a `char(4)` of `b` matched. PostgreSQL compares as text, and finds none.

**Cause.** Only a bare array was known to be of text. In brackets, its constants took the column's type.

**Fix.** The brackets are dropped first.

**Cost.** None.

**Test.** `test_sql21_…` in `tests/bugs/test_untyped_values.py`.

**Second try,** by an independent test of this fix. Its own cases held, and sql26 was found.
