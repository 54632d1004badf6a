# s11: a start deleted files of the user's

**How it showed.** `pivotwell cluster` removed a `certificates` folder that lacked one of its three files.
Nodes emptied `outputs`, `spills`, `tables/drafts` and `spool` in a folder that they had never used.

**Cause.** Whatever had one of our names was taken for ours.

**Fix.** Incomplete certificates are renamed, and nothing else in their folder is touched. A node marks its
folder, and refuses an unmarked one in which it would delete files. Folders of earlier versions are known by
`tables/disk`, or by the names of spooled files.

**Test.** `test_s11_…` in `tests/bugs/test_storage.py` and `test_catalog.py`.

**Cost.** None.

**Second try.** Parquet files of the user's in a new worker's `tables`, and a file in `logs`, were left alone. Files with the very
names `stamp` and `cluster.new` in a new node's folder were overwritten, and still are.
