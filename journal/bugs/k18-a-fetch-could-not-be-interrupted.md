# k18: over Flight SQL nothing interrupted a `FETCH`

**How it showed.** It outlasted its timeout, Ctrl-C and its client.

**Cause.** The cursor kept the interrupt of the `DECLARE`, which had ended.

**Fix.** The interrupt belongs to the answer that is being read, and each `FETCH` or `MOVE` brings its own.

**Test.** `test_k18_…` in `tests/bugs/test_clients.py`.

**Cost.** None.

**Second try.** Ctrl-C ended an endless `FETCH` and `MOVE` at once, and a timeout a `MOVE`. When the shell was killed,
the query ended within 10 s.
