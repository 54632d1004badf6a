# k22: a cancel of an idle session failed its next statement

**How it showed.** It happened after asyncpg's `prepare`, which ends with `Flush` and not with `Sync`.

**Cause.** The statement counted as running until the next `Sync`.

**Fix.** `Flush` ends it too. And a cancel that comes too late for one statement of a text now stops those
after it.

**Test.** `test_k22_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** Cancels after asyncpg's `cursor`, `fetch` and `forward` hit nothing, and a timeout did not count the
time between calls.
