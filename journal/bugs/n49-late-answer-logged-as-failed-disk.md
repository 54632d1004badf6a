# n49: "a disk has failed" was logged of healthy workers

**How it showed.** Starved workers answered no call in time, and the coordinator logged that their disks had failed.

**Found by** the runs in [false alarms](../false-alarms.md).

**Cause.** That of [big3](big3-one-way-cut-shown-as-failed-disk.md).

**Fix.** The same. The log now says "a worker answers no call".

**Cost.** None.

**Tests.** `test_big3_a_worker_that_cannot_be_called_has_no_failed_disk` reads the log too.
