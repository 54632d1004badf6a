# r4: one lost worker ended an outer join whose marks had been read

**Showed.** `array_agg` over a `LEFT JOIN` ended in 40001 after one kill, once another branch had streamed a
row.

**Cause.** An unrepeatable slice wrote rows and marks. Only the marks were copied before they were read. The
rows were then lost, and could not be made again without other marks.

**Fix.** An exchange knows its siblings: the others that its unrepeatable slices wrote. A reader waits for the
copies of both. A sibling may still be growing, so the stage that copies it now gains a slice for each output.

**Test.** `test_r4_…` in `tests/bugs/test_core.py`.

**Cost.** The verdicts of such a join wait until its rows are copied too.

**Tried.** Waiting for the whole sibling exchange hung 3 of 1,500 seeds of the simulator: the stage that
reads the marks also writes that exchange, and waited for its own lost output. Only the outputs of the
stages that wrote both count.

**Second try.** `array_agg` over a `LEFT JOIN` behind streamed rows: some twenty runs of each on 2 and 64
workers, under chaos, false statistics and one kill or SIGTERM a run, with a client that read at once. No wrong
answer and no error.
