# n48: a test on many workers failed to set its scene

**Found by** [the independent check's runs](../promise-check-runs.md): on 64 and on 1,000 workers, no busy worker missed a pivot. Each further try took over a minute.

**Cause** (read). A fault of the test. It waited for a pivot, then cut links and restarted workers, and only then began to count pivots. By then there were often none left.

**Fix.** It strikes as soon as workers are busy, stops all six at once, and counts from that moment. A worker counts as busy only if it still has a task when it has stopped.

**Test.** `test_workers_that_miss_a_pivot_add_no_row_and_lose_none`, which is `long`. In one run on 64 workers, both of its cases set the scene with their first seed. It was not run on 240 or 1,000.
