# run1: a reader waited for ever on a query that had failed

**Found by** an independent test of the core.

**Showed.** A client was reading a page from the coordinator's disk when its query was ended for a worker's full disk. The history said `failed`,
and the client got nothing. About 1 such query in 75 hung, and all did if the spool's disk was slow.

**Cause.** A lost wake-up. The reader's only waker lay with the read of the spool's file. `Account::revoke` dropped that read, and `Driver::stop` woke nobody.
A takeover, an eviction and a shutdown take the same path, and `Terms::begin` sets the reason without even that.

**Fix.** The reason is a `StopReason`, which cannot be set without waking the reader. The reader registers with it before it looks at anything else.

**Beside it.** A reader that is woken at once drops its `RunningQuery`, which reported a cancellation. That could overtake the report of a takeover, since
`Driver::stop` frees the spool first, and workers would then drop the pages that the next owner needs. A busy reader could already do so, and the wake-up would have
made it common. The `Drop` now reports the stop's own reason, so the order does not matter.

**Cost.** One atomic exchange for each batch.

**Test.** `test_run1_…` in `tests/bugs/test_long_answers.py`, which holds the spool's files with a lease.
