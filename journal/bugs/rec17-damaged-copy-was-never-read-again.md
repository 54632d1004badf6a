# rec17: after a brief read error, an intact last copy was never moved or repaired

**How it showed.** A file could not be opened for 2 s. Its worker was then retired and emptied, and the file was lost.

**Found by** an independent check of clients' records under faults.

**Cause.** Nearly any error marks a copy as damaged, and the scrub read only the others. With [ops17](ops17-retired-with-the-only-copy.md), nothing held the worker back.

**Fix.** The scrub has a second cycle, over the damaged copies. One that reads whole is good again, and the keeper lists and moves it. Until then the worker stays `retiring`.

**Cost.** Up to 4 MiB a second more of reading, while a disk has damaged copies.

**Considered.** To read them in the cycle over the good copies. That takes days on a large disk.

**Tests.** `test_rec17_…` in `tests/bugs/test_retirement.py`.
