# q91: `'now'` in a view or a `DEFAULT` moved

**How it showed.** `DEFAULT 'now'` stored the time of each `INSERT`, and a view with `'today'` had another day each day. PostgreSQL
reads these constants once, when the definition is made. The documents admitted it.

**Cause.** A definition is kept as text. Its author's zone was kept with it ([q35](q35-instant-in-a-definition.md)), and no time.

**Fix.** The instant is kept too, and the constants that typing finds to be times are spelled out with it.

**Test.** `test_q91_…` in `tests/bugs/test_statements.py`.

**Cost.** The zone of a view or a table in the catalog has `@` and the instant after it. Older definitions have none, and are read as before.

**Second try.** `'now'` and `'tomorrow'` as defaults of five types and of an array, through text, and in a view, were as in PostgreSQL.
