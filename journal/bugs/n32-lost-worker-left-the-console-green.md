# n32: a lost worker vanished, and the console stayed green

**How it showed.** With two of six workers killed, the console said "4 of 4".

**Found by** a review of the console.

**Cause.** Nothing remembered a worker once its stream had ended.

**Fix.** The scheduler keeps the names of those that went without a drain. Until each is back or retired, the console turns amber and names it, and `pivotwell_workers_lost` counts it.

**The remainder.** A coordinator that restarted forgot them, and was green with one of three replicas dead. It now also counts each worker that has not joined it, and whose disk or replica the catalog lists.

**Cost.** After a start, workers count as lost until they have joined. So does a drained one while the catalog still needs it. A restart does forget a worker whose files and replica others have taken over.

**Not changed.** `system.workers` still has only the workers that are connected. Programs count its rows, and wait for a name to leave it.

**Tests.** `test_n32_…` in `tests/test_console.py` and `tests/bugs/test_retirement.py`.

**Second try,** by an independent test at `366277be`. It found ops44.
