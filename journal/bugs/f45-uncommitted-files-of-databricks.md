# f45: files that Databricks had not committed were read

**How it showed.** A failed write and its retry each left a file, and the sum was doubled.

**Options.** Refusing every folder with `_started_` or `_committed_`, as for Delta, is the least code. But every plain write of
Databricks leaves those marks, and most such folders were read rightly. Judging by names alone misses a task that ran twice and an
overwrite, which only the commit's JSON tells.

**Fix.** Listings pass the marks on, and `tables/databricks.rs` keeps a file if its write's commit lists it or no mark of the write
is left, and no commit has removed it. A commit that cannot be parsed is 42809.

**Limits.** The layout is taken from a report and Databricks' public description, and was not tried against Databricks. A write
commits folder by folder, and a listing is not one moment, so a query that races a write may see part of it.

**Test.** `tests/lake/test_databricks.py`.

**Cost.** One read of each commit for each coordinator, which remembers it by its version. Other folders pay one look at each name.

**Second try.** Escaped and nested folders, marks at the root, pruning and `ANALYZE` were right. But a file that another writer put under a name that a commit had removed was passed over in silence. Reading it if it is newer than the mark would double rows in a folder that was copied, so that is now 42809. A file of the user's own that is named `_committed_20260101` is 42809 too, which is left.

**The remainder.** A write that had committed in one folder of two was read in part, and for good if its writer died. Now a write that has started
anywhere without a commit counts nowhere: its files are left out, and those that it replaced are read. If these are gone, the error is 42809. To know of folders that a
filter rules out, a table with commits is listed whole as well, which is the cost. A listing is still not one moment.
`test_f45_a_write_counts_once_it_is_committed_in_every_folder` shows it.

**Second try.** The remainder held, on imitated marks. Seen once: a `_started_<id>` at the root, with commits only in partitions, hides the whole write.
