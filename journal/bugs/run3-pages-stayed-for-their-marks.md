# run3: `small LEFT JOIN large` could not stream more than the workers' disks hold

**Found by** an independent test of the core.

**Showed.** A join of a few MiB with an answer of 1.5 GiB failed with 53100 on a worker with 1 GiB of disk, though its client never paused.

**Cause.** The only order that dropped a delivered page dropped all of its attempt's outputs. A join that keeps its build side also writes marks, which are needed
at the end. So no page of such a query was dropped.

**Fix.** `Order::Discard` drops one output. It is sent for every delivered page, and the special case is gone.

**Cost.** One more kind of order.

**Test.** `test_run3_…` in `tests/bugs/test_long_answers.py`. The simulator's workers obey the order too.

**Second try,** by an independent test of the core. The fix held for 8 answers of up to 1.3 GB, with pauses, stalls and kills. The spool had at most 247 MiB when it was looked at.
