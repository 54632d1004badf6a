# ops8: `/ready` was 200 while every statement was refused

**How it showed.** After a restore each statement failed with 55000, and `/ready` said `ok`.

**Found by** an independent test of the operator's tools.

**Cause.** `/ready` did not ask whether the catalog was proven current.

**Fix.** It awaits the proof that a statement awaits, for up to 2 s. `active_workers` still counts all that have joined, since `pivotwell cluster` must start on a stale catalog.

**Cost.** A load balancer sends nobody to a stale coordinator, so `RECOVER CATALOG` needs its own address.

**Tests.** `test_ops8_…` in `tests/bugs/test_reports.py`.

**Second try,** by an independent test at `366277be`. It found ops44.
