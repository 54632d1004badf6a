# und1: an undo that did not fit erased the rows that it was to bring back

**Found by** an independent test of backups and time travel.

**How it showed.** A table took 45% of its disks, and was emptied by mistake. `RESTORE TABLE … TO TIMESTAMP` found the disks full, gave up all versions to make room, and
failed with 22023. No file was left. A restore that did fit, in a transaction, left under a tenth of the room, so its version went before the `ROLLBACK`.

**Cause.** Versions made way for any write, also for the one that read them.

**Fix.** A write holds the versions of the tables that it reads as of a time, until 30 s after its transaction has ended. The hold is a counter in the catalog, since another
coordinator may be the one that looks for room. Such a write now fails with 53100. `VACUUM` and the end of the retention still take a held version.

**Beside it.**

- On a half-full disk, the compaction that followed a wrong `DELETE` of a quarter cost its undo within 5 s. A compaction of files with deleted rows now waits if the versions would not fit after it.
- A restore from a backup that could never fit first gave up all versions. It knows its size, and now gives up none then.
- `RESTORE CLUSTER` erased dropped tables in silence, and dropping them was the obvious answer to "the cluster is not empty". Now they count as contents.
- A retention or an age of `'30'` was 30 seconds. A number without a unit is refused.

**Cost.** Another write can get 53100 while a version is held. A restore still needs room for a second copy of its table, since it writes the rows again.

**Test.** `test_but_not_for_a_write_that_reads_it_…` in `tests/test_time_travel.py`.
