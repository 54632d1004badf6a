# ops3: a cancelled `ACCEPT CATALOG` gave up confirmed rows

**Found by** an independent test of the operator's tools.

**How it showed.** `ACCEPT` waited for absent workers, and was cancelled. When they joined it gave up their commits.

**Cause.** It did not look at the session's interrupt, and took a worker that was ahead as the signal to go on.

**Fix.** It first prepares, which waits, changes nothing and can be interrupted, and then commits. It gives up only what was on the workers
that had joined when it began, and fails if another brings more. `RECOVER` obeys the interrupt too.

**Cost.** A script that sends `ACCEPT` before the workers have joined must send it again.

**Tests.** `test_ops3_…` in `tests/bugs/test_histories.py`.
