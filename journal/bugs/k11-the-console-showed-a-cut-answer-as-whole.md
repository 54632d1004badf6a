# k11: the console showed a cut answer as whole

**How it showed.** With a `COMMIT` after the query, it said "1,000 rows" of 5,000.

**Cause.** The later statement's end overwrote the flag, and the rows stayed.

**Fix.** The flag is cleared only with the rows. The note counts the rows that are shown.

**Test.** `test_k11_…` in `tests/bugs/test_clients.py`, in a browser.

**Cost.** None.

**Second try.** Sixteen scripts were run in Chromium, with 1,000 and 1,001 rows, wide rows, `COPY`, cursors, and errors
and other answers after a cut one. Each cut answer was called so. After a cut `FETCH` the cursor stood on the wrong row
(k55).
