# s14: a backup could not restore a table that was replaced, or merged before a later backup

**How it showed.** After a restore the table gave XX001.

**Cause.** Dropped tables were purged whatever a backup named, and only the last backup was known.

**Fix.** The table `backups` has the revisions of the last two. One purge serves merged files and dropped tables, and
spares what either backup names.

`ACCEPT CATALOG` answers with the tables that an older backup cannot bring back.

**Tests.** `test_s14_…`, `a_dropped_table_is_kept_for_two_backups` on both databases, and
`test_a_dropped_table_is_kept_for_two_backups_and_counted_meanwhile`.

**Cost.** The room of a table that is in a backup comes back only after two more backups. The migration `copies` turns
the two old counters into a row of `backups`.

**Second try.** A backup was made while a transaction had inserted into one table and replaced another. After its commit and a
restore, both were as before it, and its files were set aside.
Three backups that failed did not count among the two that are kept, on both catalogs.
