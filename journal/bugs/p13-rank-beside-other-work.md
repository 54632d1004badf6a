# p13: a `rank()` that can spill failed with 53200 beside other work

**Showed.** Twelve times in five runs of the check of promises on workers of 192 MiB, with no fault, and never on 256 MiB.

**Cause.** That of [o9](o9-resident-code.md) is enough: the budget kept room for the most code that had ever been resident, also for an
attempt that ran alone. On `2a11e0a` the query passes with 132 MiB of code resident, and fails every time with 136. In a busy
worker other memory would lower that threshold. The check's own failures could not be brought back, so that they had no other cause is not shown.

Reading found three more ways in which other tasks could fail a query that fits:

- An attempt that the allocator refused while it was alone failed at once. Only one that the pool refused tried smaller batches.
- If the worker's other attempts did not end within 15 s, the attempt never ran alone, and yet its twelfth such try failed the query.
- It was taken to have been alone if those who had come in beside it had just left.

**Fix.** o9's. And now each refusal leads to smaller batches, a try that never had the worker is not counted, and one
beside which another attempt took memory is made again.

**Tests.** `test_p13_…` in `tests/bugs/test_operators.py`, with 140 MiB of code, fails on `2a11e0a`. `p13_a_task_outwaits_those_that_have_the_memory`
in the simulator's stories. The first way has `p13_the_smallest_batches_…` in `worker/src/attempt.rs`, and the third
`p13_one_who_took_memory_…` among the tests of the worker's memory. Those two test the decision and the count, not a whole query.

**Tried.** At first such a task was placed again at once. Two slices that each ran long in company could then keep each other from
being alone without end. So it now waits, holding nothing, for five minutes first. That has no test, since each wait takes 15 s.

**Cost.** A query that cannot fit is tried up to twice more. Beside an attempt that never ends, it waits and does not fail.

**Second try.** By reading only. Only that one place makes a worker fail a task with 53000, and each such try first waits 15 s, so
the uncounted tries cannot spin. A query waits without end only beside attempts that never end on every worker.
