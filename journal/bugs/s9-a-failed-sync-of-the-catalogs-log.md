# s9: writes were confirmed behind a hole in the catalog's log

**How it showed.** One sync of the log failed, which was only a warning. Later commits were confirmed, and
were gone once the lost page was read from disk.

**Cause.** Linux reports a lost page once. Each sync opened the log anew, and the next one succeeded.

**Fix.** One descriptor stays open, syncs take turns, and a failure is remembered for good. The coordinator
then replaces its process. The new one has SQLite check the log, folds it into the file and begins a new log.

**Test.** `test_s9_no_write_is_confirmed_on_top_of_a_log_whose_sync_has_failed`.

**Cost.** A failed sync now costs a restart of the coordinator, and so its running queries unless another
takes them over.

**Tried.** Folding the log in at once, with no restart, was considered and not built: a checkpoint does not
verify what it copies, and some file systems drop the page that failed.

**Second try.** The same scenario fails the syncs of a coordinator. No row was lost, but until it had started again its
statements got 58030, which was mended with p35.
