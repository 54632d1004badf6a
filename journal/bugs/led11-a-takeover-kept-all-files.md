# led11: while a query that was taken over was open, replaced tables filled the disks

**Found by** an independent test of other tests' leads. Beside a paused reader of a series, the eighth replacement of a table got 53100.

**Cause.** Only a query's first owner pins its files. So no file of any table was purged while a query had been taken over, or waited to be.

**Fix.** The keeper reads from the first part of such a query's journal which files it began with. Only those tables are held back, and only as of that revision.
This also covers the time in which the query has no owner, which a pin by the new owner would not.

**Cost.** The keeper decodes the start of each such journal once.

**Test.** `test_led11_…` in `tests/bugs/test_worker_room.py`.

**Second try,** by an independent test of the core. Answers held through 120 takeovers while tables were replaced. Room on the disks was not measured.

**Later.** A journal now names revisions, and the keeper reads those. The killed coordinator itself still held every file back for 10 s. [That is 4 s now](../uniting/storage.md#led11-still-failed-at-times), if it is started again.

**Under load** the first reproduction still failed at times, as files were held for 7 s. No bound on that time is small enough for every disk.
So a write that is alone in its transaction, and finds the disks full while a coordinator is silent or just after, now waits for those files and runs once more.
A coordinator that has only just died is not yet silent, so the write first waits for each other one's next report.
