# rec23: an `INSERT` on a worker whose disk hung never ended

**How it showed.** One worker's syncs hung. Writes that were placed on it stayed `running`, beside three idle workers.

**Found by** an independent check of clients' records under faults.

**Cause.** A call that hangs gives no error, and the worker's heartbeats went on. Nothing races a stage of one slice.

**Fix.** The file store times its own calls. Once one has taken 20 s, not counting pauses of the process, writes on that worker fail as that worker's fault, and run elsewhere.
A draft leaves all its calls to other threads, so its task can fail whichever of them hangs. A write that has too few other disks still waits.

**Cost.** A stored file's bytes are copied once more, and change threads every 256 KiB. That was not timed.

**Considered.** To tell the scheduler of `disk failed`. A disk on which only syncs hang may still give its inventory, and so was not always called that.

**Tests.** `test_rec23_…` in `tests/bugs/test_hung_disks.py`, with syncs that hang and with openings.
