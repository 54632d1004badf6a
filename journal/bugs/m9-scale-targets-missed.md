# m9, L3: on separate machines, 240 workers kept 48% of the efficiency of 16, and 1,000 finished no join (open)

**How it showed.** In [the runs on separate machines](../../docs/scale.md), against targets of 70% and 50%. No answer was wrong.

**Found by** the scale benchmark.

**Cause.** At 240 the loss is in the joins after a shuffle. One cause was mended and the others were not found. At 1,000 many links were broken,
and the engine then gave up a worker for each.

**Tried.** Detours, m3, m7 and m8 came later, and [1,000 workers on one machine](../promise-check-runs.md#many-workers) now give exact answers.
One machine says nothing of efficiency, and the runs on separate machines were not made again.

**Test.** `test_m9_…` in `tests/bugs/test_admitted.py`, expected to fail. It runs no cluster: it holds the recorded results against the
targets, so only new runs of `benchmarks.scale` can make it pass.
