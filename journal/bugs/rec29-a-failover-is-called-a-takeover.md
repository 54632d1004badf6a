# rec29: at a failover, a driver's query fails with 55006 and not 40001 (open)

**Found by** an independent test of the core under faults.

**How it shows.** With two coordinators, the catalog's database fails over while a Flight SQL driver reads.

**Cause,** as read. The row is ended with 40001, and its owner takes that fence for a takeover. No fix has been tried.

**Test.** `test_rec29_…` in `tests/bugs/test_flight_reconnections.py` is expected to fail.
