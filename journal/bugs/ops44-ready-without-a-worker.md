# ops44: `/ready` and the console were green while no worker could be called

**Found by** an independent test of the operator's tools.

**How it showed.** Calls to both workers were dropped. `system.workers` said `silent`, and `/ready` counted two as active.

**Cause.** Both asked the scheduler, which still heard their heartbeats.

**Fix.** They count the rows of `system.workers`. The console also counts a worker that is `cut off` as silent.

**Cost.** None.

**Tests.** `test_ops44_…` in `tests/bugs/test_reports.py`.
