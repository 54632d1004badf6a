# s9: a copy whose sync had failed was synced again, and believed

**How it showed.** A moved file's `fsync` failed once. The next try read it from the cache and called it good, and the
true copy was deleted.

**Cause.** The copy had its name before it was synced, and kept it. Linux reports a failed write-back only once.

**Fix.** A fetched copy is synced before it gets its name. A writer's own is deleted if its sync fails. One that was
there before may be the only one, so it is written anew.

**Tests.** `test_s9_a_copy_whose_sync_has_failed_is_not_believed`.

**Cost.** A worker also syncs the folders above its own when it starts.

**Second try.** In `tests.checker.writes.upkeep` half of a worker's syncs failed for seconds, and what they had not synced was
then zeroed. No row was lost.
