# k5: SQL that is not UTF-8 was stored with U+FFFD

**How it showed.** `Müller` and `Möller` in Latin-1 were stored as the same text.

**Cause.** pgwire reads strings lossily.

**Fix.** The strings of each message, and text parameters, are checked first. The statement fails with 22021,
and the connection goes on.

**Test.** `test_k5_…` in `tests/bugs/test_clients.py`.

**Cost.** One more pass over each statement's text.

**Second try.** Bad bytes in text arrays, binary arrays, `jsonb`, a transaction and the shell's input were all
refused, and nothing was stored.
