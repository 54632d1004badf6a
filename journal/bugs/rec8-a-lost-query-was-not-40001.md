# rec8: a query that a failover lost failed with 42704

**Found by** an independent test of clients under load and faults.

**How it showed.** A program that retries on 40001 gave up, 15 times in the load.

**Cause.** A ticket whose query had no row was taken for a mistake of the client's.

**Fix.** It fails with 40001, with or without rows. So does another user's ticket, which must not look different.

**Cost.** None.

**Tests.** `test_rec8_…` in `tests/test_flight.py`.
