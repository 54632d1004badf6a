# p1: a write was confirmed after all copies of its file had gone

**How it showed.** A commit was late by some seconds, and both holders were emptied in turn meanwhile. The `INSERT` was
confirmed, and the table could not be read again.

**Cause.** The last look at the disks came before the commit, and the catalog did not know what had happened to them
since.

**Fix.** A coordinator raises `disks.changed` when it sees a disk restart, go, fail or begin to retire. It does so
before it shows the worker as active or counts short files. The commit checks, in its own transaction, that no holder
has changed since the write looked (`manifests/disks.rs`). If one has, the write looks again.

**Tests.** `test_p1_…`, and `no_commit_lists_a_disk_that_has_changed_since_the_write_looked` on both databases.

**Cost.** The migration `copies` adds the column. A write makes three more small calls to the catalog, and each change
of a disk is one more commit for each coordinator.

**Tried.** Keeping each disk's run in the catalog was dropped on paper: a slow coordinator could write an old run over a
new one. A revision only rises.

**Second try.** Both disks were emptied under an open transaction. Its commit failed with 40001, and changed nothing.
