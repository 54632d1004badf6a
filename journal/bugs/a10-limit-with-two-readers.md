# a10: one lost worker ended a query that read a LIMIT twice

**Showed.** The first reader of a shared `LIMIT` streamed its rows, the holder was killed, and the second
reader ended in 40001.

**Cause.** A reader that is one unrepeatable slice needed no copy of its input. That is safe only for the last
reader.

**Fix.** It is spared the copy only if all that it reads was gathered for it alone. Shared subplans, sides of
joins and rounds of a recursion are always copied first.

**Test.** `test_a10_…` in `tests/bugs/test_pivots.py`.

**Cost.** One more hop in small queries that join or share an unrepeatable result. A plain `LIMIT` has none.

**Second try.** A `LIMIT` and a volatile `WITH` query that are each read twice: some twenty runs of each on 2
and 64 workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read at once. No
wrong answer and no error.
