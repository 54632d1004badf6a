# cli31: a healthy ADBC connection was refused writes after a reconnection

**Found by** an independent test of the fix of [cli13](cli13-a-driver-that-never-learned-of-transactions.md), which caused it.

**How it showed.** Four of 100 unused connections with autocommit got 25006 after a cut.

**Cause.** As in [cli29](cli29-a-driver-missed-the-pass-of-its-beginning.md), the driver had missed a pass: that of the answer which told it of transactions.

**Fix.** That answer is also noted in the login's row of the catalog.

**Cost.** One synced write for each ADBC connection, which was not timed. Each now takes one of the 10,000 rows that are kept for a user's latest logins.

**Test.** `test_cli31_…` in `tests/bugs/test_flight_reconnections.py`.

**Second try.** It held in an independent test's random load.
