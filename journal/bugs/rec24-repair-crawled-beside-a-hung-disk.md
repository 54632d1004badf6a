# rec24: while one disk hung, repair made about one copy a second

**How it showed.** Of 172 copies, 96 had not been made again after 150 s.

**Found by** an independent check of clients' records under faults.

**Cause.** Each round waited 20 s for that disk's inventory, and begins only six transfers a disk.

**Fix.** A worker that [knows that its disk hangs](rec23-write-hung-with-its-disk.md) says so at once, when asked for an inventory or a copy. And while copies are being made, a round waits only 0.1 s for
a disk that has already failed, which also covers a worker that cannot be called.

**Cost.** A disk on which one call takes over 20 s is `disk failed` until that returns. It took 40 s before.

**Tests.** `test_rec24_…` in `tests/bugs/test_hung_disks.py`.
