# rec29: at a failover, a driver's query failed with 55006 and not 40001

**Found by** an independent test of the core under faults.

**How it showed.** With two coordinators, the catalog's database failed over while a Flight SQL driver read.

**Cause.** The query's row was ended with 40001, or was lost, and its owner took every fence for a takeover.

**Fix.** An owner that is fenced reads the row. If that is gone, has an earlier epoch, or was ended with 40001, so is the query.

**Cost.** One read for each fenced change.

**Test.** `test_rec29_…` in `tests/bugs/test_flight_reconnections.py`. **Second try.** None yet.
