# n54: a new worker kept no room for code that it had yet to run

**Found by** the suite on a busy machine, on later code: a worker that had just started peaked at all of its 256 MiB.

**Cause** (read). The budget counted only the code that had been run so far. A large block could be granted in the rest, and while it was filled, other work brought in more code.

**Fix.** The budget keeps room for the usual 64 MiB of code from the start.

**Cost.** A worker's first queries have no more room than its later ones.

**Test.** `n54_a_new_process_keeps_room_for_its_code`, of the budget alone. The peak was not reproduced.
