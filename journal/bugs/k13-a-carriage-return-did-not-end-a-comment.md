# k13: a carriage return did not end a `--` comment

**How it showed.** A `WHERE` after it was ignored.

**Cause.** The tokenizer does that only for its own PostgreSQL dialect.

**Fix.** A text with a lone carriage return is read twice: once to find its comments, and once with those that
end one turned into line feeds.

**Test.** `test_k13_…` in `tests/bugs/test_clients.py`.

**Cost.** None for other texts.

**Second try.** Carriage returns after multi-byte comments, in block comments, in constants and before
parameters were read as in PostgreSQL.
