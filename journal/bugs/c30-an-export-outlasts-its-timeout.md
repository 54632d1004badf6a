# c30: an export outlasted its timeout while the store was silent

**How it showed.** With `statement_timeout = '2s'` and a store that did not answer, `COPY … TO` a file or a folder went on waiting.

**Cause.** Only the query's rows were awaited under the interrupt. Staging, the last part, the moves and the cleanup were not.

**Fix.** The session waits for the whole export under the interrupt. That and the export's last request race for one verdict,
so an export that was said to be cancelled is never published. It gets 5 s to clean up, and does the rest after the client
has been told. Only the request that publishes is still waited for.

**Test.** `test_c30_…` in `tests/bugs/test_files.py`.

**Cost.** After such a timeout the folder may hold hidden files, and the history may say `running`, until the store answers or
its requests are given up.

**Second try.** Five exports and two loads met a silent store, each with a timeout and with a cancel. All ended in 57014 within 15 s.
