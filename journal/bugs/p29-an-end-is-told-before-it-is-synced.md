# p29, L9: after a loss of power the history calls a finished query failed

**How it showed.** In the scenario `power` of the promise check, seed 5118, two of 694 queries had given their clients the
whole answer. After the coordinator's disk had lost what was not synced, their rows said `failed`, 57P01, and 0 rows streamed.

**Cause.** With SQLite, a query's end is synced up to 0.2 s after the client has heard of it. p14 mended that only for pivots.

**Tests.** `test_p29_…` in `tests/bugs/test_admitted.py`.

**Fix.** A transaction of the recorder that has an end is synced before anybody hears of it.

**Cost.** On SQLite each query waits for one sync. Those that end together share it.

**Second try.** With two coordinators on one file, neither a query over either protocol nor an export ended while the sync was held.
