# p11: a cursor failed after 5 s without the database

**How it showed.** With users, a `FETCH` in an outage of 15 s gave 57P03.

**Cause.** Each statement looks its user up, and waits only as long as a new statement does.

**Fix.** A `FETCH` tries for as long as a running query waits, 45 s. It still looks, so a dropped user reads no further.

**Tests.** `test_p11_…`.

**Cost.** None.

**Second try.** `MOVE`, a prepared `FETCH`, and a `FETCH` followed by `CLOSE` and `COMMIT` all waited out 18 s without the database.
