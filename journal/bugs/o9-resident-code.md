# o9: a small worker that had run much of its code could not sort

**Showed.** With over 100 MiB of the program resident, a sort that passes on a fresh worker of 192 MiB failed
every time.

**Cause.** The budget kept room for the most code that had ever been resident.

**Fix.** When an attempt gets the worker to itself, the pages of code and constants are dropped, and that mark
goes back to 64 MiB. What the attempt needs comes back and is counted, as on a fresh worker.

**Tests.** `test_o9_a_worker_that_has_run_much_of_its_code_can_still_sort`.

**Cost.** Page faults after each such start.

**Second try.** Some 110 sorts, windows, aggregates and writes ran on 192 MiB, with 110 MiB of code read in before each, and again without. The same
kinds failed both times (c36). The peak was 167 MiB without. With it was 199, presumably since so much code came in at once from outside the process.
