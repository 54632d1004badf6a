# s24: a dead disk under a living worker was never shown

**How it showed.** Every call on the folder failed. The worker stayed `active`, and `files_under_replicated` stayed 0.

**Cause.** Whether a disk served did not depend on its inventories.

**Fix.** A disk whose worker says that it cannot list it, or leaves two inventories in a row unanswered, is `disk
failed`. It is no holder and is given no copy. A copy that the file system will not read is now damaged whatever the
error, unless that is the process's own trouble.

**Tests.** `test_s24_…`, `test_a_failed_disk_is_shown_and_given_nothing_until_it_is_back` and
`a_copy_that_the_file_system_will_not_read_is_damaged`.

**Cost.** `system.workers` has one more state.

**Second try.** The only holder of a table lost its folder and was told to retire. Writes went on, and it stayed
`retiring` until the folder was back and the file had moved.
