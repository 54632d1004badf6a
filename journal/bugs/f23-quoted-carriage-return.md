# f23: a quoted carriage return in a CSV file's first row was refused

**How it showed.** `22P04`, also for our own export. In later rows an unquoted one was taken, which joined two
rows, and so was a NUL.

**Cause.** Only the first line was checked, and without regard to quotes.

**Fix.** Every record is checked, outside quotes, as PostgreSQL does.

**Test.** `test_f23_…` in `tests/bugs/`.

**Cost.** One more `memchr` over each record. Files with a NUL are refused.

**Second try.** `\r` and `\r\n` in texts, alone and in arrays, went out and back under four sets of options, also into
PostgreSQL.
