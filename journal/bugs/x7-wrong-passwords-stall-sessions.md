# x7: a burst of wrong passwords stalled every session

**How it showed.** 25,600 Flight SQL calls with a wrong password made `SELECT 1` and `/health` wait 11 s.

**Cause.** Each password was hashed before the throttle was asked, in the pool of threads that statements and
`/health` use too. Each call also read the catalog there.

**Fix.** A password is hashed only when its verdict could be told, and at most four at once. At most 256
logins wait for one turn. All who have not logged in share one read of the users at a time, so wrong tokens
and missing logins cannot fill the pool either.

**Tests.** `test_x7_…` in `tests/bugs/test_security.py`, and `x7_…` in `logins/throttle.rs`.

**Cost.** Password logins over Flight SQL and the console use at most four cores.

**Second try.** 300 right passwords over HTTP, 100 at a time, and 100 PostgreSQL logins were all let in. No
other flood was tried.

**Third try.** Seven floods over the three protocols, of guesses, names, unfinished requests and cancel requests, kept a
query and `/health` together waiting 0.4 s at most (`test_x7_no_flood_…`).
