# p49: a coordinator that had just started failed a write that should have waited for a worker

**How it showed.** Two workers and two copies. The coordinator and one worker restarted together, and the worker came 8 s later. An `INSERT` gave 53000
after 2 s, and not after the 15 s that a missed worker is waited for.

**Found by** the promise check, `storm` with seed 7102.

**Cause.** Only workers that had joined this process could be missed.

**Fix.** A write that begins in the first 15 s also expects the workers that the catalog lists.

**Test.** `test_p49_…` in `tests/bugs/test_catalog.py`.

**Cost.** Just after a start, a write that does have too few workers fails later.

**Second try.** With three copies and a restarted coordinator, a write waited for a worker that came 8 s later, and for one that came 5 s later with
an empty disk. With one 19 s late it failed explicitly and left no row. A write of two copies waited 2 s.
