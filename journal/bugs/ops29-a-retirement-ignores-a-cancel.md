# ops29: `RETIRE` ignored a cancel, and took effect later

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Without a quorum it waited past its timeout, and retired the worker when the others were back.

**Cause.** Neither of its waits looked at the session's interrupt.

**Fix.** Both do, also for `RESUME`. Once it has given up an absent replica it goes on to its end.

**Elsewhere.** A `RETIRE` just after a kill could take that replica for present, and then waited 45 s for it. `test_n1_…` met that once. It now looks at the workers first.

**Cost.** None.

**Tests.** `test_ops29_…` in `tests/bugs/test_histories.py`.
