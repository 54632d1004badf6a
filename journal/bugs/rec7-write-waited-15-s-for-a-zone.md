# rec7: with one of two zones killed, an `INSERT` waited only 15 s

**How it showed.** A zone's workers were back after 25 s. `CREATE VIEW` waited and succeeded. `INSERT` failed with 53000.

**Found by** an independent check of clients' records under faults.

**Cause.** A write waited 45 s only for workers that were silent or joining.

**Fix.** It waits as long while only one of several zones answers, both before it begins and before its commit.
And the wait before a commit no longer shrinks when the first worker returns.

**Cost.** A write into a cluster that has lost a zone for good fails after 45 s, and not 15.

**Tests.** `test_rec7_…` in `tests/bugs/test_zones.py`, with two workers in a zone and with one.

**Second try,** by an independent test at `366277be`. It held in that test's own variations.
